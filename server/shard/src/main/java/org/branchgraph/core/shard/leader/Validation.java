package org.branchgraph.core.shard.leader;

import static org.branchgraph.core.runtime.Failure.Kind.ALREADY_EXISTS;
import static org.branchgraph.core.runtime.Failure.Kind.CONFLICT;
import static org.branchgraph.core.runtime.Failure.Kind.NOT_FOUND;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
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
import org.branchgraph.core.runtime.Fiber;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.shard.Check;
import org.branchgraph.core.shard.CommitRequest;
import org.branchgraph.core.shard.Reads;
import org.branchgraph.core.shard.Replica;
import org.branchgraph.core.shard.leader.ExistencePrecheck.Presence;
import org.branchgraph.core.shard.read.LayerScan;
import org.branchgraph.core.shard.read.ReadWatch;
import org.branchgraph.core.shard.read.ReplicaRecords;
import org.branchgraph.core.shard.read.Watches;
import org.branchgraph.core.shard.state.Locks;
import org.branchgraph.core.shard.state.ReadWriteSet;
import org.branchgraph.core.store.CacheMiss;
import org.jspecify.annotations.Nullable;

/**
 * Compares what a commit has read, and what it expects to exist, with what a leader has applied.
 */
final class Validation implements AutoCloseable {
  /** More are looked up ahead of the step that admits the commit. */
  private static final int CHECKS_AT_ONCE = 2;

  private final Replica replica;
  private final ReplicaRecords records;
  private final Locks locks;
  private final Watches watches;
  private final CommitRequest request;
  private final ReadWriteSet readWriteSet;
  private final int layer;
  private final boolean mayScan;

  /** One for each of the request's read sets, once they have turned out to need it. */
  private List<Watches.Use> uses = List.of();

  private @Nullable ExistencePrecheck precheck;

  /** By the keys of the headers. */
  private @Nullable Map<ByteString, PropGrowth> growths;

  /**
   * @param mayScan if not, its checks throw {@link CacheMiss} where the rows in memory cannot tell
   */
  Validation(
      Replica replica,
      ReplicaRecords records,
      Locks locks,
      Watches watches,
      CommitRequest request,
      ReadWriteSet readWriteSet,
      boolean mayScan) {
    this.replica = replica;
    this.records = records;
    this.locks = locks;
    this.watches = watches;
    this.request = request;
    this.readWriteSet = readWriteSet;
    this.mayScan = mayScan;
    layer = request.getLayer();
  }

  /** Throws {@link CacheMiss} if it cannot tell without {@link #watchReads}. */
  void requireReadsHold() {
    for (int i = 0; i < request.getReadsCount(); i++) {
      Reads reads = request.getReads(i);
      replica.requireRetained(reads.getSince());
      if (uses.isEmpty()
          ? LayerScan.changed(
              records, layer, reads, Long.MAX_VALUE, record -> matters(record, reads))
          : uses.get(i).watch.hasChanged()) {
        throw CONFLICT.because("another commit changed what this transaction read; run it again");
      }
    }
  }

  /** Waits until {@link #requireReadsHold} can always tell at once. */
  void watchReads() {
    Invariants.check(uses.isEmpty(), "a commit's reads are watched once");
    uses = request.getReadsList().stream().map(this::watch).toList();
    uses.forEach(use -> use.watch.awaitSearch());
  }

  private Watches.Use watch(Reads reads) {
    long asker = reads.getOfEdits() ? request.getClaim().getOwner() : 0;
    return watches.open(
        new ReadWatch.Question(layer, asker, Long.MAX_VALUE, reads),
        record -> matters(record, reads));
  }

  @Override
  public void close() {
    uses.forEach(Watches.Use::close);
    if (precheck != null) {
      precheck.close();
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
    Version write = readWriteSet.writeOf(key);
    return write != null && !write.hasValue();
  }

  /** Does most of the work of {@link #failedCheck}, and gives way meanwhile. */
  void lookAhead() {
    if (request.getChecksCount() > CHECKS_AT_ONCE) {
      precheck =
          precheck == null
              ? new ExistencePrecheck(replica, watches, request, this::lookUp)
              : precheck;
      precheck.catchUp();
    }
  }

  /** Why the commit is to be refused; null if its checks hold. */
  @Nullable Failure failedCheck() {
    long counted = Fiber.recordsCounted();
    for (int i = 0; i < request.getChecksCount(); i++) {
      if (!mayScan && Fiber.recordsCounted() - counted > LayerScan.LANE_STEPS_MAX) {
        throw new CacheMiss();
      }
      Check check = request.getChecks(i);
      long room = check.hasRoom() ? roomLeft(check) : Long.MAX_VALUE;
      Presence presence = precheck == null ? lookUp(check) : precheck.of(i, room);
      if (presence.bodyBytes() > room) {
        throw Failure.Kind.NEAR_LIMIT.because("an entity has large props");
      } else if (presence.exists() != check.getExists()) {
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
    return records.state().stages.committed(layer).isEmpty()
        ? records.rows().exists(request, check, lookUp)
        : lookUp.getAsBoolean();
  }

  /** The header and the props are one row, so their size costs no further look-up. */
  private Presence lookUp(Check check) {
    if (!mayScan && isUnwritten(check)) {
      return new Presence(check.getInherited(), 0);
    } else if (!check.hasRoom()) {
      return new Presence(exists(check), 0);
    }
    Page body = present(Spans.upTo(check.getKey(), Part.PROP));
    // Tombstones are told apart only where they may tip the balance.
    Page counted = body.bytes() > roomLeft(check) ? Pages.retain(body, PageCursor::isLive) : body;
    return new Presence(exists(check, body), body.isLast() ? counted.bytes() : Long.MAX_VALUE);
  }

  /** True for most entities of a fork, and told without building a span. */
  private boolean isUnwritten(Check check) {
    return records.state().stages.committed(layer).isEmpty()
        && records.rows().lacksState(Keys.position(layer, check.getKey()));
  }

  private long roomLeft(Check check) {
    return check.getRoom() - locks.propBytesAt(Keys.position(layer, check.getKey()));
  }

  private static boolean exists(Check check, Page records) {
    return Messages.exists(records) ? PageCursor.of(records).isLive() : check.getInherited();
  }

  private Page present(Span span) {
    return mayScan
        ? LayerScan.present(records, layer, span)
        : LayerScan.get(records, layer, span, 0, Long.MAX_VALUE, 0, Integer.MAX_VALUE);
  }
}
