package org.branchgraph.core.shard.state;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.branchgraph.api.CommitId;
import org.branchgraph.core.shard.CommitRequest;
import org.branchgraph.core.shard.RecoveryParticipants;
import org.branchgraph.core.shard.SharedCommit;
import org.branchgraph.core.shard.SharedCommitList;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Column;

/**
 * The last commits that a shard has shared with others, by which those can tell that their disks
 * are older.
 *
 * <p>The first keeper of a commit notes it for all participants, and they for that keeper. If some
 * have the commit and some do not, one that has it so names one that does not.
 */
public final class SharedCommits {
  private final MetaKeys keys;

  /** By the other shard: the last, and before it perhaps the last of an earlier era. */
  private final Map<Integer, SharedCommitList> rows = new TreeMap<>();

  SharedCommits(MetaKeys keys) {
    this.keys = keys;
  }

  void load(SharedCommitList row) {
    rows.put(row.getCommits(0).getOther(), row);
  }

  void clear() {
    rows.clear();
  }

  void note(CommitRequest request, long stamp, long eraStart, Batch batch) {
    List<Integer> listed = request.getParticipantsList();
    if (listed.size() > 1) {
      int hub = RecoveryParticipants.among(listed).getFirst();
      for (int other : hub == keys.shard() ? listed : List.of(hub)) {
        if (other != keys.shard()) {
          note(other, request.getId(), stamp, eraStart, batch);
        }
      }
    }
  }

  private void note(int other, CommitId id, long stamp, long eraStart, Batch batch) {
    SharedCommitList known = rows.getOrDefault(other, SharedCommitList.getDefaultInstance());
    if (known.getCommitsCount() == 0 || known.getCommitsList().getLast().getStamp() < stamp) {
      SharedCommitList.Builder next = SharedCommitList.newBuilder();
      lastUpTo(known, eraStart).ifPresent(next::addCommits);
      next.addCommitsBuilder().setOther(other).setId(id).setStamp(stamp);
      SharedCommitList row = next.build();
      load(row);
      batch.put(Column.META, keys.sharedWith(other), row.toByteArray());
    }
  }

  /** For each other shard, the last one up to the stamp. */
  public List<SharedCommit> upTo(long stamp) {
    return rows.values().stream().flatMap(row -> lastUpTo(row, stamp).stream()).toList();
  }

  private static Optional<SharedCommit> lastUpTo(SharedCommitList row, long stamp) {
    return row.getCommitsList().reversed().stream()
        .filter(each -> each.getStamp() <= stamp)
        .findFirst();
  }
}
