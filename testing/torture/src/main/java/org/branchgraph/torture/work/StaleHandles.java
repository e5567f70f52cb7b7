package org.branchgraph.torture.work;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.bench.Patience;
import org.branchgraph.client.Branch;
import org.branchgraph.client.BranchgraphException;
import org.branchgraph.client.Database;
import org.branchgraph.client.Isolation;
import org.branchgraph.client.OutcomeUnknownException;
import org.branchgraph.client.Transaction;
import org.branchgraph.torture.check.Event.StaleCall;

/** Deletes a branch, gives its name to another, and makes every call through the old handle. */
public final class StaleHandles {
  private static final Duration GAP = Duration.ofSeconds(1);
  private static final String TAG = "tag";

  private final Recorder recorder;
  private final Database database;
  private final Branch main;

  public StaleHandles(Recorder recorder, Database database) {
    this.recorder = recorder;
    this.database = database;
    this.main = database.branch("main");
  }

  public Runnable loop() {
    return recorder.loop("using a deleted branch", GAP, this::episode);
  }

  private void episode() {
    String name = recorder.name("fork" + recorder.nextId());
    try {
      Branch other = Recorder.fork(main, name + "-other", 0);
      Branch stale = Recorder.fork(main, name, 0);
      try (Transaction open = stale.transaction(Isolation.WEAK)) {
        open.get("root");
        database.deleteBranch(name);
        Recorder.fork(main, name, 0).tag(TAG);
        calls(stale, open, other).forEach((call, action) -> record(name, call, action));
      }
    } catch (OutcomeUnknownException e) {
      // Without an acknowledged deletion nothing is promised.
    } finally {
      Stream.of(name, name + "-other", name + "-child")
          .forEach(made -> Patience.delete(database, made));
    }
  }

  private static Map<String, Runnable> calls(Branch stale, Transaction open, Branch other) {
    Map<String, Runnable> calls = new LinkedHashMap<>();
    calls.put("the commit of an open transaction", () -> write(open));
    for (Isolation level : Isolation.values()) {
      calls.put(level + " get", () -> stale.run(level, tx -> tx.get("root")));
      calls.put(level + " commit", () -> write(stale.transaction(level)));
    }
    calls.put("read", () -> stale.read("root", false));
    calls.put("fork", () -> stale.fork(stale.name() + "-child"));
    calls.put("setTimeToLive", () -> stale.setTimeToLive(Duration.ofDays(1)));
    calls.put("protect", () -> stale.protect(List.of()));
    calls.put("tag", () -> stale.tag("another"));
    calls.put("tags", stale::tags);
    calls.put("stampOf", () -> stale.stampOf(TAG));
    calls.put("deleteTag", () -> stale.deleteTag(TAG));
    calls.put("latestStamp", stale::latestStamp);
    calls.put("digest", stale::digest);
    calls.put("history", () -> stale.history("root").limit(1).forEach(revision -> {}));
    calls.put("diff from it", () -> stale.diff(other, page -> {}));
    calls.put("diff to it", () -> other.diff(stale, page -> {}));
    calls.put("merge from it", () -> stale.mergeInto(other, MergeRequest.Side.SOURCE));
    calls.put("merge into it", () -> other.mergeInto(stale, MergeRequest.Side.SOURCE));
    return calls;
  }

  private static void write(Transaction tx) {
    tx.set("root", Map.of("stale", true));
    tx.commit();
  }

  private void record(String branch, String call, Runnable action) {
    String error = "";
    try {
      action.run();
    } catch (BranchgraphException e) {
      error = e.code().name();
    }
    recorder.history().add(new StaleCall(branch, call, error));
  }
}
