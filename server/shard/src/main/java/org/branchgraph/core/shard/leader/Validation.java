package org.branchgraph.core.shard.leader;

import static org.branchgraph.core.runtime.Failure.Kind.ALREADY_EXISTS;
import static org.branchgraph.core.runtime.Failure.Kind.CONFLICT;
import static org.branchgraph.core.runtime.Failure.Kind.NOT_FOUND;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Messages;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.shard.Check;
import org.branchgraph.core.shard.CommitRequest;
import org.branchgraph.core.shard.Reads;
import org.branchgraph.core.shard.Replica;
import org.branchgraph.core.shard.read.LayerScan;
import org.branchgraph.core.shard.state.Footprint;
import org.branchgraph.core.store.CacheMiss;
import org.jspecify.annotations.Nullable;

/**
 * Compares what a commit has read, and what it expects to exist, with what a leader has applied.
 */
final class Validation {
  private final Replica replica;
  private final CommitRequest request;
  private final Footprint footprint;
  private final int layer;
  private final boolean mayScan;

  /** By the keys of the headers. */
  private @Nullable Map<ByteString, PropGrowth> growths;

  /**
   * @param mayScan if not, it throws {@link CacheMiss} where the rows in memory cannot tell
   */
  Validation(Replica replica, CommitRequest request, Footprint footprint, boolean mayScan) {
    this.replica = replica;
    this.request = request;
    this.footprint = footprint;
    this.mayScan = mayScan;
    layer = request.getLayer();
  }

  void requireReadsHold() {
    for (int i = 0; i < request.getReadsCount(); i++) {
      Reads reads = request.getReads(i);
      replica.requireRetained(reads.getSince());
      if (mayScan
          ? LayerScan.changed(
              replica, layer, reads, Long.MAX_VALUE, record -> matters(record, reads))
          : changed(reads)) {
        throw CONFLICT.because("another commit changed what this transaction read; run it again");
      }
    }
  }

  /**
   * A delete depends on which props and content there are, and a measurement on their sizes.
   * Neither depends on their values.
   */
  private boolean matters(PageCursor newer, Reads reads) {
    if (!reads.getOfEdits() || (newer.part() != Part.PROP && newer.part() != Part.CONTENT)) {
      return true;
    }
    ByteString header = Keys.header(Keys.entity(newer.key()));
    PropGrowth growth = newer.part() == Part.PROP ? growths().get(header) : null;
    return growth == null ? !removes(newer.key()) || !removes(header) : !growth.admits(newer);
  }

  private Map<ByteString, PropGrowth> growths() {
    if (growths == null) {
      growths = new HashMap<>();
      for (Check check : request.getChecksList()) {
        if (check.hasSlack()) {
          growths.put(check.getKey(), new PropGrowth(check.getSlack()));
        }
      }
    }
    return growths;
  }

  private boolean removes(ByteString key) {
    Version write = footprint.writeOf(key);
    return write != null && !write.hasValue();
  }

  private boolean changed(Reads reads) {
    for (Span span : Span.of(reads.getSpansList())) {
      Page newer = fromRows(span, reads.getSince());
      if (Pages.retain(
                  reads.getCollector() ? newer : Pages.inheritable(newer),
                  record -> matters(record, reads))
              .getCount()
          > 0) {
        return true;
      } else if (!newer.isLast()) {
        throw new CacheMiss();
      }
    }
    return false;
  }

  /** Why the commit is to be refused; null if its checks hold. */
  @Nullable Failure failedCheck() {
    for (int i = 0; i < request.getChecksCount(); i++) {
      Check check = request.getChecks(i);
      if ((check.hasRoom() ? existsWithRoom(check) : exists(check)) != check.getExists()) {
        String id = Keys.entity(check.getKey());
        return check.getExists()
            ? NOT_FOUND.because("there is no entity '" + id + "'; check the id, or create it")
            : ALREADY_EXISTS.because("the entity '" + id + "' exists already");
      }
    }
    return null;
  }

  private boolean exists(Check check) {
    BooleanSupplier lookUp = () -> exists(check, present(Spans.of(check.getKey())));
    return replica.state.stages.committed(layer).isEmpty()
        ? replica.rows.exists(request, check, lookUp)
        : lookUp.getAsBoolean();
  }

  /** The header and the props are one row, so their size costs no further look-up. */
  private boolean existsWithRoom(Check check) {
    Page body = present(Spans.upTo(check.getKey(), Part.PROP));
    long room = check.getRoom() - replica.locks.propBytesAt(Keys.position(layer, check.getKey()));
    if (!body.isLast()
        || (body.bytes() > room && Pages.retain(body, PageCursor::isLive).bytes() > room)) {
      throw Failure.Kind.NEAR_LIMIT.because("an entity has large props");
    }
    return exists(check, body);
  }

  private static boolean exists(Check check, Page records) {
    return Messages.exists(records) ? PageCursor.of(records).isLive() : check.getInherited();
  }

  private Page present(Span span) {
    return mayScan ? LayerScan.present(replica, layer, span) : fromRows(span, 0);
  }

  private Page fromRows(Span span, long since) {
    return LayerScan.get(replica, layer, span, since, Long.MAX_VALUE, 0);
  }
}
