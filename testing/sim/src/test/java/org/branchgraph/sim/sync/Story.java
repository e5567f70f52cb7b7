package org.branchgraph.sim.sync;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.branchgraph.api.CommitRange;
import org.branchgraph.api.MergeRequest.Side;
import org.branchgraph.api.MergeResult;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.model.Graph;
import org.branchgraph.sim.world.World;

/**
 * Plays steps that are written as text, so that one history can run on several clusters.
 *
 * <pre>
 * wet fork main [old]        wet merge dry [source|target]     wet rebase [side]
 * wet revert NAME [side]     wet pick NAME [side]              wet reset NAME
 * NAME: wet edit create a T p=1 x, link root a, set a q=0, unlink root a, keep a, delete a
 * </pre>
 *
 * Each names the branch that it changes first. A reset goes to just before the named step.
 */
final class Story {
  /** What a step has led to. */
  record Result(Graph graph, List<String> conflicts) {}

  private record Named(String branch, CommitRange range) {}

  private final Map<String, Named> named = new HashMap<>();
  private final long old;
  private Site site;

  /** Main has the path {@code a>b>c} and keeps only its end. At the tag {@code old} it had all. */
  Story(World world, String name, boolean collected) {
    SimSpec spec = SimSpec.of(1).named(name);
    site = new Site(world, collected ? spec.withRetention(30_000) : spec);
    old =
        edit(
            "main",
            "create a T p=0 x, create b T p=0, create c T p=0, keep c, set a q=1, set b q=0,"
                + " link a b, link b c, link a a, link a root");
    site.tag("main", "old", old);
    if (collected) {
      site.age();
    }
  }

  Site site() {
    return site;
  }

  void restore(String name) {
    site = site.restoredAs(name);
  }

  Result take(String step) {
    List<String> parts = Splitter.on(':').trimResults().splitToList(step);
    List<String> words = Splitter.on(' ').splitToList(parts.getLast());
    String branch = words.getFirst();
    long before = parts.size() > 1 ? tag(branch, "before-" + parts.getFirst()) : 0;
    MergeResult result = MergeResult.getDefaultInstance();
    switch (words.get(1)) {
      case "fork" -> site.branch(words.get(2)).forkAt(branch, words.contains("old") ? old : 0);
      case "edit" -> edit(branch, String.join(" ", words.subList(2, words.size())));
      default -> result = merge(branch, words);
    }
    if (parts.size() > 1) {
      var range = CommitRange.newBuilder().setAfter(before);
      range.setLast(tag(branch, "after-" + parts.getFirst()));
      named.put(parts.getFirst(), new Named(branch, range.build()));
    }
    return new Result(
        site.graph(branch),
        result.getConflictsList().stream()
            .map(
                each ->
                    String.join(
                        "|",
                        each.getKind(),
                        each.getId(),
                        each.getName(),
                        each.getSource(),
                        each.getTarget()))
            .sorted()
            .toList());
  }

  private long tag(String branch, String name) {
    long stamp = site.branch(branch).latestStamp();
    site.tag(branch, name, stamp);
    return stamp;
  }

  private MergeResult merge(String branch, List<String> words) {
    Merges merges = new Merges(site);
    var request = merges.request(branch, branch);
    if (List.of("source", "target").contains(words.getLast())) {
      request.setPrefer(Side.valueOf(words.getLast().toUpperCase(Locale.ROOT)));
    }
    return merges.run(
        switch (words.get(1)) {
          case "merge" -> request.setSource(words.get(2));
          case "rebase" -> request.setRebaseAt(0);
          case "revert" -> request.setRevert(named(words).range()).setRevertAll(true);
          case "reset" -> request.setResetTo(named(words).range().getAfter());
          case "pick" -> request.setSource(named(words).branch()).setPick(named(words).range());
          default -> throw new IllegalArgumentException(words.toString());
        });
  }

  private Named named(List<String> words) {
    return requireNonNull(named.get(words.get(2)));
  }

  private long edit(String branch, String edits) {
    return site.branch(branch)
        .write(
            tx ->
                Splitter.on(", ")
                    .split(edits)
                    .forEach(edit -> edit(tx, Splitter.on(' ').splitToList(edit))));
  }

  private static void edit(SimTransaction tx, List<String> words) {
    String id = words.get(1);
    Map<String, String> props = new HashMap<>();
    words.stream()
        .filter(word -> word.contains("="))
        .forEach(word -> props.putAll(Splitter.on(' ').withKeyValueSeparator('=').split(word)));
    ByteString content = ByteString.copyFromUtf8(words.contains("x") ? "x" : "");
    switch (words.getFirst()) {
      case "create" -> tx.create(id, words.get(2), props, content);
      case "put" -> tx.put(id, words.get(2), props, content);
      case "set" -> tx.set(id, props);
      case "link" -> tx.link(id, "to", words.get(2), id + words.get(2), props);
      case "unlink" -> tx.unlink(id, "to", words.get(2), id + words.get(2));
      case "keep" -> tx.keep(id);
      case "release" -> tx.release(id);
      case "delete" -> {
        Site.graph(tx)
            .arcsAt(id, true, "to")
            .forEach(arc -> tx.unlink(arc.source(), "to", id, arc.key()));
        tx.delete(id);
      }
      default -> throw new IllegalArgumentException(words.toString());
    }
  }
}
