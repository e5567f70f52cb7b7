package org.branchgraph.core.query.push;

import com.google.common.primitives.Longs;
import java.util.BitSet;
import java.util.List;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.image.HashRange;
import org.branchgraph.core.query.plan.Fragment;
import org.branchgraph.core.query.run.FragmentResult;
import org.branchgraph.core.query.run.TableRun;
import org.branchgraph.core.query.table.EntityTable;
import org.branchgraph.core.query.table.PropColumn;

/** A worker's pass over one table and its patch, in stripes of hashes so that it can stop. */
final class TableScan {
  /** See {@code FragmentRequest.only_if_few}. */
  private static final int FEW_ONE_IN = 4;

  private static final int FEW_MIN = 64;

  private final FragmentRequest request;
  private final Tables.Patched source;
  private final FragmentJob job;
  private final TableRun run;
  private final int[] batch = new int[TableRun.BATCH_ROWS];
  private long rowsSeen;

  TableScan(FragmentRequest request, Fragment fragment, Tables.Patched source, FragmentJob job) {
    this.request = request;
    this.source = source;
    this.job = job;
    run = new TableRun(fragment, job.meter);
  }

  FragmentReply answer() {
    HashRange held = source.table().range;
    Side base = new Side(source.table().rows, source.patch().hidden());
    Side patch = new Side(source.patch().rows(), new BitSet());
    long end = Math.min(request.getTo(), held.to());
    long next = request.getFrom();
    long bytesMax = job.meter.memory().bytes() + request.getRoom();
    for (boolean full = false; next < end && !full; ) {
      next = Longs.min(end, base.stripeEnd(), patch.stripeEnd());
      base.addBelow(next);
      patch.addBelow(next);
      full = job.meter.memory().bytes() > bytesMax || job.hasRunLong();
    }
    HashRange covered = new HashRange(request.getFrom(), next);
    request.getEditedList().asByteStringList().stream()
        .filter(id -> covered.has(EntityTable.hashOf(id)))
        .forEach(id -> run.leaveUndecided(id.toStringUtf8()));
    FragmentResult findings = run.finish(true);
    int toRead =
        findings.undecided().size() + (request.getOnlyIfFew() ? findings.rows().size() : 0);
    if (toRead > FEW_MIN + rowsSeen / FEW_ONE_IN) {
      return FragmentService.DECLINED;
    }
    return FragmentReply.newBuilder()
        .setBaseRows(
            source.table().view.getLayersCount() == 1
                ? base.row - base.table.firstFrom(request.getFrom())
                : 0)
        .addFindings(FragmentCodec.encode(findings, job.meter))
        .setNext(next)
        .setTableFrom(next < held.to() ? held.from() : held.to())
        .build();
  }

  /** One of the two tables. */
  private final class Side {
    private final EntityTable table;
    private final TableRun.Input input;
    private final BitSet hidden;
    private int row;
    private int nextHidden = -1;

    Side(EntityTable table, BitSet changed) {
      this.table = table;
      hidden = request.getEditedCount() == 0 ? changed : (BitSet) changed.clone();
      table.rowsOf(request.getEditedList()).forEach(hidden::set);
      BitSet reserved = new BitSet();
      // Whether a scan lists the root depends on its links.
      table.rowsOf(List.of(Keys.ROOT)).forEach(reserved::set);
      if (request.getRescues()) {
        table.flagged().forEach(reserved::set);
      }
      input = run.new Input(table, reserved);
      row = table.firstFrom(request.getFrom());
    }

    long stripeEnd() {
      int last = row + batch.length - 1;
      return last < table.size() ? table.hash(last) + 1 : Spans.HASHES;
    }

    void addBelow(long hash) {
      for (int end = table.firstFrom(hash, row + batch.length); row < end; ) {
        int first = row;
        row = Math.min(end, first + batch.length);
        rowsSeen += row - first;
        input.add(batch, listShown(first));
      }
    }

    private int listShown(int first) {
      int count = 0;
      for (int at = first; at < row; ) {
        int block = at / PropColumn.BLOCK_ROWS;
        int end = Math.min(row, (block + 1) * PropColumn.BLOCK_ROWS);
        for (boolean wanted = input.wants(block); wanted && at < end; at++) {
          for (int stop = Math.min(end, hiddenFrom(at)); at < stop; at++) {
            batch[count++] = at;
          }
        }
        at = end;
      }
      return count;
    }

    private int hiddenFrom(int at) {
      if (nextHidden < at) {
        nextHidden = at < hidden.length() ? hidden.nextSetBit(at) : table.size();
      }
      return nextHidden;
    }
  }
}
