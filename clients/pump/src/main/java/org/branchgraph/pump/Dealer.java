package org.branchgraph.pump;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.branchgraph.api.CarriedChunk;
import org.branchgraph.api.CutRequest;
import org.branchgraph.api.CutRequest.Piece;
import org.branchgraph.api.Range;
import org.branchgraph.api.Run;
import org.branchgraph.api.SyncPlan;
import org.branchgraph.api.UnfinishedRun;

/** Divides the runs of one wave into ranges, and keeps the workers supplied with them. */
record Dealer(Workers workers, Carriage carriage, int chunkSize, Meter meter) {
  private static final int BATCHES_MIN = 32;
  private static final int PIECES_PER_BATCH_MAX = 128;

  /** Most runs fit one chunk, so first chunks go in batches; the rest goes in slices. */
  void deal(SyncPlan.Wave wave) {
    List<Piece> pieces = new ArrayList<>();
    for (UnfinishedRun run : wave.getRunsList()) {
      run.getMissingList().forEach(range -> pieces.add(piece(run.getRun(), range)));
    }
    List<Piece> slices = Collections.synchronizedList(new ArrayList<>());
    workers.forEach(
        Lists.partition(pieces, Math.min(PIECES_PER_BATCH_MAX, 1 + pieces.size() / BATCHES_MIN)),
        batch -> {
          for (int done = 0; done < batch.size(); ) {
            for (CarriedChunk chunk : carry(batch.subList(done, batch.size()))) {
              Piece piece = batch.get(done++);
              if (chunk.hasRest()) {
                Slices.ofRest(piece.getRange(), chunk.getRest())
                    .forEach(slice -> slices.add(piece(piece.getRun(), slice)));
              }
            }
          }
        });
    workers.forEach(
        slices,
        slice -> {
          CarriedChunk chunk = carry(List.of(slice)).get(0);
          while (chunk.hasRest()) {
            chunk = carry(List.of(piece(slice.getRun(), chunk.getRest()))).get(0);
          }
        });
  }

  private List<CarriedChunk> carry(List<Piece> pieces) {
    var request = CutRequest.newBuilder().addAllPieces(pieces).setChunkSize(chunkSize).build();
    List<CarriedChunk> carried = carriage.carry(request);
    carried.forEach(chunk -> meter.count(chunk.getRecords(), chunk.getBytes()));
    return carried;
  }

  private static Piece piece(Run run, Range range) {
    return Piece.newBuilder().setRun(run).setRange(range).build();
  }
}
