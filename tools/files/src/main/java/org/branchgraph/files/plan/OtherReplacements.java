package org.branchgraph.files.plan;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Collections;
import java.util.Set;
import java.util.stream.Collectors;
import org.branchgraph.api.CommitInfo;
import org.branchgraph.api.LogRequest;
import org.branchgraph.client.Branch;
import org.branchgraph.client.ExpiredException;
import org.branchgraph.files.Retry;

/**
 * The other imports with {@code --replace-all} that write beside this one, each known by the stamp
 * at which it began. What any other writer adds may stay, but their rows would mix two tables that
 * each claim to be all there is.
 */
public record OtherReplacements(Branch branch, ImportCommits own) {
  private static final Duration POLL = Duration.ofMillis(200);
  private static final Duration PATIENCE_MIN = Duration.ofSeconds(1);

  /** Those that have committed above the stamp, as far as the log reaches. */
  public Set<Long> since(long stamp) {
    return Retry.patiently(
        () -> {
          try {
            return logged(stamp);
          } catch (ExpiredException outlastedTheLog) {
            return logged(0);
          }
        });
  }

  private Set<Long> logged(long since) {
    return branch
        .log(LogRequest.newBuilder().setSince(since).build())
        .filter(CommitInfo::getImportReplacesAll)
        .map(CommitInfo::getImportBegan)
        .filter(began -> began != own.began().orElse(0))
        .collect(Collectors.toSet());
  }

  /**
   * Waits until they have ended or fallen silent, or else two would undo each other's work for
   * ever. The one that began first hardly waits, so it ends first and the last one counts.
   *
   * @param patience how long an earlier one may take to plan again
   */
  public void giveWay(Set<Long> others, Duration patience) {
    boolean isFirst = own.began().orElse(Long.MAX_VALUE) < Collections.min(others);
    long silentPollsMax =
        (isFirst ? PATIENCE_MIN : patience.plus(PATIENCE_MIN.multipliedBy(2))).dividedBy(POLL);
    for (long silentPolls = 0; silentPolls < silentPollsMax && !haveEnded(others); ) {
      long stamp = Retry.patiently(branch::latestStamp);
      Uninterruptibles.sleepUninterruptibly(POLL);
      silentPolls = Collections.disjoint(since(stamp), others) ? silentPolls + 1 : 0;
    }
  }

  private boolean haveEnded(Set<Long> others) {
    return Collections.disjoint(Retry.patiently(branch::tags).values(), others);
  }
}
