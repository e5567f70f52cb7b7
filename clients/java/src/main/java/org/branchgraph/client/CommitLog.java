package org.branchgraph.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.branchgraph.api.CommitInfo;
import org.branchgraph.api.CommitsGrpc;
import org.branchgraph.api.DiffPage;
import org.branchgraph.api.GetCommitRequest;
import org.branchgraph.api.LogPage;
import org.branchgraph.api.LogRequest;
import org.branchgraph.api.Snapshot;

/** Reads the commits of one branch, a page at a time. */
record CommitLog(Database database, String branch) {
  private static final long OUTAGE_PAUSE_MILLIS = 500;

  Stream<CommitInfo> read(LogRequest request) {
    return Page.lazily(() -> page(request.toBuilder().setBranch(branch).build()));
  }

  CommitInfo commit(long stamp) {
    var request =
        GetCommitRequest.newBuilder()
            .setBranch(branch)
            .setStamp(stamp)
            .setTakesSnapshots(true)
            .build();
    return database.call(CommitsGrpc.getGetCommitMethod(), request);
  }

  void changes(CommitInfo commit, Consumer<DiffPage> pages) {
    if (commit.hasChanges()) {
      pages.accept(commit.getChanges());
    } else if (commit.hasBefore()) {
      database.inspector().diff(commit.getBefore(), commit.getAfter(), pages);
    } else {
      database.inspector().diff(at(commit.getStampBefore()), at(commit.getStamp()), pages);
    }
  }

  private Snapshot at(long stamp) {
    return database.inspector().snapshots(List.of(branch), stamp).get(0).getSnapshot();
  }

  private CompletableFuture<Page<CommitInfo>> page(LogRequest request) {
    try {
      LogPage page = database.call(CommitsGrpc.getLogMethod(), request);
      return CompletableFuture.completedFuture(
          new Page<>(page.getCommitsList(), page.hasRest() ? () -> page(page.getRest()) : null));
    } catch (UnavailableException outage) {
      if (!request.getFollow() || Thread.currentThread().isInterrupted()) {
        throw outage;
      }
      return new CompletableFuture<Page<CommitInfo>>()
          .completeOnTimeout(
              new Page<>(List.of(), () -> page(request)),
              OUTAGE_PAUSE_MILLIS,
              TimeUnit.MILLISECONDS);
    }
  }
}
