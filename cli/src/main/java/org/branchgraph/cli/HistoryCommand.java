package org.branchgraph.cli;

import com.fasterxml.jackson.databind.util.RawValue;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.branchgraph.api.EntityChange;
import org.branchgraph.api.EntityState;
import org.branchgraph.api.Revision;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import org.branchgraph.client.Values;
import org.branchgraph.files.JsonValues;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "history", description = "List the stored changes to an entity, newest first.")
final class HistoryCommand implements Callable<Integer> {
  private record State(String type, RawValue props, int contentBytes) {}

  private record Entry(
      long stamp, String time, String branch, @Nullable State before, @Nullable State after) {}

  @Parameters(paramLabel = "ID")
  private String id;

  @Option(names = "--limit", paramLabel = "N", description = "The most changes. Default: 100.")
  private int limit = 100;

  @Mixin private BranchOption branch;
  @Mixin private ClientOptions client;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    if (limit < 1) {
      throw new Failure("--limit is " + limit + "; give 1 or more");
    }
    try (Database db = client.connect()) {
      Branch source = branch.in(db);
      List<Revision> revisions = source.history(id).limit(limit).toList();
      if (revisions.isEmpty()) {
        throw GetCommand.noSuchEntity(id, source);
      }
      output.result(
          Map.of("revisions", revisions.stream().map(HistoryCommand::entry).toList()),
          revisions.stream().map(HistoryCommand::line).collect(Collectors.joining("\n")));
    }
    return 0;
  }

  private static Entry entry(Revision revision) {
    EntityChange change = revision.getChange();
    return new Entry(
        revision.getStamp(),
        time(revision),
        revision.getBranch(),
        change.hasBefore() ? state(change.getBefore()) : null,
        change.hasAfter() ? state(change.getAfter()) : null);
  }

  private static State state(EntityState state) {
    return new State(
        state.getType(), Props.json(Values.decode(state.getPropsList())), state.getContentSize());
  }

  private static String line(Revision revision) {
    EntityChange change = revision.getChange();
    String what = change.hasAfter() ? String.join(", ", differences(change)) : "deleted";
    return "%s  %s  %s  %s"
        .formatted(revision.getStamp(), time(revision), revision.getBranch(), what);
  }

  private static List<String> differences(EntityChange change) {
    EntityState before = change.getBefore();
    EntityState after = change.getAfter();
    List<String> parts = new ArrayList<>(change.hasBefore() ? List.of() : List.of("created"));
    if (!before.getType().equals(after.getType())) {
      parts.add("type " + after.getType());
    }
    Map<String, Object> old = Values.decode(before.getPropsList());
    Map<String, Object> now = Values.decode(after.getPropsList());
    var names = new TreeSet<>(old.keySet());
    names.addAll(now.keySet());
    for (String name : names) {
      if (!now.containsKey(name)) {
        parts.add(name + " removed");
      } else if (!now.get(name).equals(old.get(name))) {
        parts.add(name + " = " + JsonValues.format(now.get(name)));
      }
    }
    if (!before.getContentHash().equals(after.getContentHash())) {
      parts.add("content of " + after.getContentSize() + " bytes");
    }
    return parts;
  }

  private static String time(Revision revision) {
    return Instant.ofEpochMilli(revision.getUnixMillis()).toString();
  }
}
