package org.branchgraph.core.sync.receive;

import static org.branchgraph.core.runtime.Failure.Kind.NOT_FOUND;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.branchgraph.core.compare.Lookups;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.net.Protos;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.sync.Chunk;
import org.branchgraph.core.sync.ChunkReceipt;
import org.branchgraph.core.sync.SpoolList;
import org.branchgraph.core.sync.lineage.Runs;
import org.branchgraph.core.view.Layer;
import org.branchgraph.core.view.View;

/**
 * The hidden layer in which a run's chunks wait. Every node holds the catalog, so the receipts of
 * adjacent chunks move here too, as lists that form a shallow tree.
 */
record Spool(Router router, Lookups lookups, Arrival arrival, Deadline deadline) {
  /** That of every record. */
  private static final long STAMP = 1;

  ChunkReceipt put(Chunk chunk, ByteString bytes) {
    var span = Span.of(chunk.getSpan()).toMessage();
    return ChunkReceipt.newBuilder()
        .setSpan(span)
        .setRecords(chunk.getRecords())
        .setSettledAt(write(Runs.fingerprint(span), bytes))
        .build();
  }

  ByteString chunkOf(ChunkReceipt single) {
    return read(Runs.fingerprint(single.getSpan()), single);
  }

  /** Stores the receipts, and returns one that leads to them. */
  ChunkReceipt list(List<ChunkReceipt> stretch) {
    SpoolList list = SpoolList.newBuilder().addAllReceipts(stretch).build();
    String name = "list-" + Runs.fingerprint(list);
    return Stretches.joined(stretch).toBuilder()
        .setList(name)
        .setSettledAt(write(name, list.toByteString()))
        .build();
  }

  /** The receipts of up to so many single chunks that the run's layer lacks. */
  List<ChunkReceipt> unwritten(int limit) {
    List<ChunkReceipt> found = new ArrayList<>();
    Deque<ChunkReceipt> left = new ArrayDeque<>(arrival.spooled());
    while (found.size() < limit && left.poll() instanceof ChunkReceipt receipt) {
      if (arrival.has(arrival.delivery().getEpoch(), Span.of(receipt.getSpan()))) {
        continue;
      } else if (receipt.getList().isEmpty()) {
        found.add(receipt);
      } else {
        Protos.parse(SpoolList.parser(), read(receipt.getList(), receipt))
            .getReceiptsList()
            .reversed()
            .forEach(left::push);
      }
    }
    return found;
  }

  private long write(String name, ByteString bytes) {
    Version record = Records.content(name, bytes).toBuilder().setStamp(STAMP).build();
    return new LayerWriter(router, arrival.delivery().getSpool(), 0).put(List.of(record), deadline);
  }

  private ByteString read(String name, ChunkReceipt receipt) {
    Layer layer = new Layer(arrival.delivery().getSpool(), STAMP, receipt.getSettledAt(), true);
    List<Version> found =
        lookups
            .records(
                new View(List.of(layer)), List.of(Spans.of(Keys.content(name))), true, deadline)
            .getFirst();
    if (found.isEmpty()) {
      throw NOT_FOUND.because("a chunk that was waiting has been lost; apply its set again");
    }
    return found.getFirst().getContent();
  }
}
