package org.branchgraph.core.shard;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.log.ReplicatedLog;

/**
 * Keeps a shard from filling the disks that its majority needs. It knows only of the nodes that
 * have little room left, and so costs nothing while there are none. Thread-safe.
 */
public final class Headroom {
  /** What is written goes to the log, and then to the store. */
  public static final int COPIES = 2;

  /** A merge stages its last, small record while it holds its target. */
  private static final int RECEIPT_BYTES = 64 << 10;

  /** The spare bytes fall with each write that is let through, until the node reports again. */
  private record Account(AtomicLong spareBytes, long reserveBytes) {}

  /** How far a write may go into the reserve, in quarters of it. */
  private enum Claim {
    /** A sync, restore or merge that does not fit leaves room for the commits of others. */
    BULK(-1),
    GROWTH(0),
    NO_GROWTH(2);

    final int quarters;

    Claim(int quarters) {
      this.quarters = quarters;
    }

    long room(long spareBytes, long reserveBytes) {
      return spareBytes + quarters * reserveBytes / 4;
    }
  }

  private final Map<String, Account> accounts = new ConcurrentHashMap<>();

  public void note(String node, long spareBytes, long reserveBytes) {
    accounts.put(node, new Account(new AtomicLong(spareBytes), reserveBytes));
  }

  public void forget(String node) {
    accounts.remove(node);
  }

  void admit(ReplicatedLog log, CommitRequest commit) {
    if (!accounts.isEmpty()) {
      boolean grows =
          addsData(Writes.of(commit))
              || commit.getOperationsList().stream().anyMatch(each -> each.getAmountsCount() > 0);
      admit(log, commit.getSerializedSize(), grows ? Claim.GROWTH : Claim.NO_GROWTH);
    }
  }

  /**
   * The pieces of a commit that is decided hold up their branch, so they rank with deletions.
   * Pruning, which puts only traces in place of what it removes, is what makes room, and is never
   * refused.
   */
  void admit(ReplicatedLog log, AdminCommand adminCommand) {
    Rewrite rewrite = adminCommand.getRewrite();
    if (!accounts.isEmpty()
        && ((rewrite.getPutsCount() > 0 && rewrite.getFreedBytes() == 0)
            || PackedPuts.areIn(rewrite)
            || adminCommand.getStaging().getWritesCount() > 0)) {
      long bytes = adminCommand.getSerializedSize() + PackedPuts.bytesSaved(adminCommand);
      admit(log, bytes, claimOf(adminCommand));
    }
  }

  private static Claim claimOf(AdminCommand adminCommand) {
    Rewrite rewrite = adminCommand.getRewrite();
    if (adminCommand.hasStaging()) {
      Staging staging = adminCommand.getStaging();
      return staging.getSerializedSize() > RECEIPT_BYTES
              && addsData(Writes.of(staging.getWritesList()))
          ? Claim.BULK
          : Claim.NO_GROWTH;
    } else if (rewrite.getPieceOf() != 0) {
      return Claim.NO_GROWTH;
    }
    return PackedPuts.areIn(rewrite) ? Claim.BULK : Claim.GROWTH;
  }

  /** What is left for syncs, restores and merges. */
  public static long bulkBytes(long spareBytes, long reserveBytes) {
    return Claim.BULK.room(spareBytes, reserveBytes);
  }

  /** Whether a stage may store its next piece, which ranks with deletions too. */
  public boolean admitsDrain(ReplicatedLog log, LongSupplier bytes) {
    return accounts.isEmpty() || take(log, bytes.getAsLong(), Claim.NO_GROWTH).isEmpty();
  }

  private static boolean addsData(Writes writes) {
    PageCursor write = writes.cursor();
    while (write.valid() && (!write.isLive() || write.part().isCollectors())) {
      write.next();
    }
    return write.valid();
  }

  private void admit(ReplicatedLog log, long bytes, Claim claim) {
    List<Member> full = take(log, bytes, claim);
    if (!full.isEmpty()) {
      throw UNAVAILABLE.because(
          "the disks of %s are full; free or add space, see `branchgraph status`"
              .formatted(full.stream().map(Member::getNode).toList()));
    }
  }

  /**
   * Takes the room, or else returns the members that lack it. A full disk in the minority stops no
   * commit, any more than a dead node does.
   */
  private List<Member> take(ReplicatedLog log, long bytes, Claim claim) {
    List<Member> members = log.members();
    List<Member> full = new ArrayList<>(members);
    full.removeIf(member -> hasRoom(member, COPIES * bytes, claim));
    if (!full.isEmpty()) {
      List<Member> lagging = log.lagging();
      if (!log.voters().isQuorum(member -> !full.contains(member) && !lagging.contains(member))) {
        return full;
      }
    }
    for (Member member : members) {
      Account account = accounts.get(member.getNode());
      if (account != null) {
        account.spareBytes().addAndGet(-COPIES * bytes);
      }
    }
    return List.of();
  }

  private boolean hasRoom(Member member, long bytes, Claim claim) {
    Account account = accounts.get(member.getNode());
    return account == null
        || bytes <= claim.room(account.spareBytes().get(), account.reserveBytes());
  }
}
