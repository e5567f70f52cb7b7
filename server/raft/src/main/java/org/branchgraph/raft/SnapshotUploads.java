package org.branchgraph.raft;

import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.log.StateMachine;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.raft.consensus.LogPoint;
import org.branchgraph.raft.consensus.Raft;
import org.branchgraph.raft.consensus.RaftLeader;
import org.branchgraph.raft.format.Envelope;
import org.branchgraph.raft.format.Fetch;
import org.branchgraph.raft.format.SnapshotChunk;
import org.jspecify.annotations.Nullable;

/**
 * Streams a leader's live state to the members that ask for it, a chunk at a time. Taking a
 * snapshot copies nothing: it opens cursors on the store.
 */
final class SnapshotUploads {
  private static final int CHUNK_BYTES = 1 << 20;
  private static final int ROW_OVERHEAD_BYTES = 16;

  /**
   * One that nobody asks for is given up after so long, and a receiver that needs no entries too.
   */
  private static final int IDLE_TICKS_MAX = 60 * LaneDriver.TICKS_PER_SECOND;

  private record Scan(Column column, Cursor cursor) {}

  private static final class Upload {
    final long transfer;
    final boolean forParcel;
    final Queue<Scan> scans = new ArrayDeque<>();
    int nextNumber = 1;
    int idleTicks;
    Promise<Done> reading = Promise.of(Done.DONE);

    /** The next chunk is read while the receiver stores the last. */
    @Nullable Promise<SnapshotChunk.Builder> ahead;

    Upload(Fetch first) {
      transfer = first.getTransfer();
      forParcel = first.getForParcel();
    }

    void close() {
      reading.onDone(
          _ -> {
            Promise<?> last = ahead == null ? reading : ahead;
            last.onDone(_ -> scans.forEach(scan -> scan.cursor().close()));
          });
    }
  }

  private final Lane lane;
  private final MemberHost host;
  private final StateMachine machine;
  private final BiConsumer<Member, Envelope.Builder> post;
  private final Map<Member, Upload> uploads = new LinkedHashMap<>();

  /** For how many ticks each receiver has been silent, or has kept up. */
  private final Map<Member, Integer> receivers = new LinkedHashMap<>();

  SnapshotUploads(
      Lane lane, MemberHost host, StateMachine machine, BiConsumer<Member, Envelope.Builder> post) {
    this.lane = lane;
    this.host = host;
    this.machine = machine;
    this.post = post;
  }

  /** What the first chunk says of the log. */
  static SnapshotChunk startAt(LogPoint point, EntryLog entries) {
    return SnapshotChunk.newBuilder()
        .setPoint(point)
        .setTerm(entries.term())
        .setBaseIndex(entries.baseIndex())
        .addAllTermEnds(entries.termEndsUpTo(point.getIndex()))
        .build();
  }

  /** Whether a member is fetching a snapshot, loading it, or catching up from it. */
  boolean isUnderWay() {
    return !receivers.isEmpty();
  }

  /**
   * @param start a first chunk that says where in the log the machine is; null if it has no state
   */
  void serve(Member receiver, Fetch fetch, @Nullable SnapshotChunk start) {
    Consumer<SnapshotChunk.Builder> answer =
        chunk -> post.accept(receiver, Envelope.newBuilder().setChunk(chunk.setAnswers(fetch)));
    receivers.put(receiver, 0);
    Upload upload = uploads.get(receiver);
    if (fetch.getNumber() == 0 && start != null) {
      answer.accept(begin(receiver, fetch).mergeFrom(start));
    } else if (upload != null
        && upload.transfer == fetch.getTransfer()
        && !upload.reading.isDone()) {
      // The receiver is asking again for what is still being read.
      upload.idleTicks = 0;
    } else if (upload == null
        || upload.transfer != fetch.getTransfer()
        || upload.nextNumber != fetch.getNumber()) {
      answer.accept(SnapshotChunk.newBuilder().setRefused(true));
    } else {
      upload.nextNumber++;
      upload.idleTicks = 0;
      upload.reading = lane.start(() -> answer.accept(takeChunk(upload)));
    }
  }

  private SnapshotChunk.Builder takeChunk(Upload upload) {
    SnapshotChunk.Builder chunk = (upload.ahead == null ? readNext(upload) : upload.ahead).await();
    upload.ahead = chunk.getLast() ? null : readNext(upload);
    host.transfers().pace(lane, chunk.build().getSerializedSize());
    return chunk;
  }

  private Promise<SnapshotChunk.Builder> readNext(Upload upload) {
    return host.workers().submit(lane, () -> read(upload.scans, upload.forParcel));
  }

  /** A receiver asks for nothing while it loads, but it answers the leader's heartbeats. */
  void tick(@Nullable RaftLeader leader) {
    receivers.replaceAll((member, ticks) -> isCatchingUp(member, leader) ? 0 : ticks + 1);
    receivers.values().removeIf(ticks -> ticks > IDLE_TICKS_MAX);
    uploads
        .values()
        .removeIf(
            upload -> {
              boolean idle = ++upload.idleTicks > IDLE_TICKS_MAX;
              if (idle) {
                upload.close();
              }
              return idle;
            });
  }

  private static boolean isCatchingUp(Member member, @Nullable RaftLeader leader) {
    return leader != null
        && leader.lags(member)
        && leader.silentTicks(member) < Raft.ELECTION_TICKS;
  }

  void closeAll() {
    uploads.values().forEach(Upload::close);
    uploads.clear();
  }

  /** Only the lane writes to these ranges, so cursors opened in one of its turns agree. */
  private SnapshotChunk.Builder begin(Member receiver, Fetch first) {
    Upload upload = new Upload(first);
    Upload former = uploads.put(receiver, upload);
    if (former != null) {
      former.close();
    }
    List<KeyRange> ranges = machine.ranges();
    ranges.forEach(
        range -> upload.scans.add(new Scan(range.column(), host.store().scanOnce(range))));
    return SnapshotChunk.newBuilder()
        .addAllRanges(SnapshotRanges.encode(ranges))
        .setAppliedIndex(machine.appliedIndex());
  }

  private static SnapshotChunk.Builder read(Queue<Scan> scans, boolean forParcel) {
    SnapshotChunk.Builder chunk = SnapshotChunk.newBuilder();
    Scan scan = scans.peek();
    if (scan != null) {
      Cursor cursor = scan.cursor();
      boolean packed = forParcel && scan.column() == Column.CONTENT;
      for (int bytes = 0; cursor.valid() && bytes < CHUNK_BYTES; cursor.next()) {
        byte[] key = cursor.key();
        byte[] value = packed ? cursor.packedValue() : cursor.value();
        chunk.addKeys(UnsafeByteOperations.unsafeWrap(key));
        chunk.addValues(UnsafeByteOperations.unsafeWrap(value));
        bytes += ROW_OVERHEAD_BYTES + key.length + value.length;
      }
      chunk.setColumn(scan.column().name());
      if (!cursor.valid()) {
        scans.remove().cursor().close();
      }
    }
    return chunk.setLast(scans.isEmpty());
  }
}
