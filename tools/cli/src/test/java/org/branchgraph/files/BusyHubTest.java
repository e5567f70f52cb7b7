package org.branchgraph.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.branchgraph.api.Edit;
import org.branchgraph.client.Branch;
import org.branchgraph.client.ConflictException;
import org.branchgraph.client.Isolation;
import org.branchgraph.client.Link;
import org.branchgraph.files.plan.Edits;
import org.branchgraph.files.plan.Plan;
import org.branchgraph.files.plan.Premises;
import org.branchgraph.files.rows.Staging;
import org.branchgraph.files.scratch.Fact;
import org.branchgraph.files.scratch.Scratch;
import org.branchgraph.local.ClusterSpec;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.Ports;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Takes the steps of one commit of an import, since the command cannot be paused within it. */
class BusyHubTest {
  @Test
  void aLinkOfAnotherTypeDoesNotConflictWithAnImportsCommit(@TempDir Path dir) throws IOException {
    var options = new ImportOptions();
    options.links =
        List.of(
            Files.writeString(dir.resolve("links.csv"), "source,type,target\nroot,feeds,root\n"));
    Edit feeds = Edits.link(new Link("root", "feeds", "root", "0", Map.of()));
    try (var cluster = oneNode();
        var db = cluster.connect()) {
      Branch main = db.branch("main");
      try (var workspace = new Workspace(main);
          var scratch = new Scratch();
          var importing = main.transaction(Isolation.STRONG);
          var other = main.transaction(Isolation.WEAK)) {
        var staging = new Staging(options, workspace, workspace, scratch, new Progress(_ -> {}));
        List<Fact> facts = List.of(Fact.of(Fact.place("root"), feeds));
        assertThat(facts).allMatch(new Premises(staging, scratch).check(importing, facts));
        other.edit(Edits.link(new Link("root", "note", "root", "0", Map.of())));
        long noted = other.commit();
        importing.edit(feeds);

        assertThat(importing.commit()).isGreaterThan(noted);
      }
    }
  }

  @Test
  void commitsThatUnlinkADeletedHubDoNotConflictWithEachOther(@TempDir Path dir)
      throws IOException {
    var options = new ImportOptions();
    options.attach = false;
    writeTables(options, dir, "old");
    try (var cluster = oneNode();
        var db = cluster.connect()) {
      Branch main = db.branch("main");
      Importer.run(main, options, _ -> {});
      writeTables(options, dir, "new");
      options.existing = ImportOptions.Existing.REPLACE_ALL;
      List<Edit> unlinks =
          main.run(Isolation.STRONG, tx -> tx.linksTo("old").map(Edits::unlink).toList());
      try (var workspace = new Workspace(main);
          var scratch = new Scratch();
          var slow = main.transaction(Isolation.STRONG);
          var fast = main.transaction(Isolation.STRONG)) {
        var progress = new Progress(_ -> {});
        var staging = new Staging(options, workspace, workspace, scratch, progress);
        var plan = new Plan(staging, workspace, scratch, progress, false);
        List<Fact> facts = List.of(Fact.of(0, unlinks.getFirst()));
        assertThat(facts).allMatch(plan.premises.check(slow, facts));
        fast.edit(unlinks.getLast());
        long earlier = fast.commit();
        slow.edit(unlinks.getFirst());

        assertThat(slow.commit()).isGreaterThan(earlier);
      }
    }
  }

  @Test
  void aCommitReadsAllThatItChangesOfAHubAndNoMore(@TempDir Path dir) throws IOException {
    List<String> ids = IntStream.range(0, 5_000).mapToObj(i -> "g" + i).toList();
    var options = new ImportOptions();
    options.missing = ImportOptions.Missing.CREATE;
    options.links =
        List.of(
            Files.writeString(
                dir.resolve("links.csv"), "source,target\nhub," + String.join("\nhub,", ids)));
    try (var cluster = oneNode();
        var db = cluster.connect()) {
      Branch main = db.branch("main");
      Importer.run(main, options, _ -> {});
      try (var workspace = new Workspace(main);
          var scratch = new Scratch();
          var importing = main.transaction(Isolation.STRONG)) {
        var progress = new Progress(_ -> {});
        var staging = new Staging(options, workspace, workspace, scratch, progress);
        var plan = new Plan(staging, workspace, scratch, progress, false);
        List<Fact> facts = ids.stream().map(id -> Fact.of(0, fromHub(id, "km"))).toList();
        workspace.commit(ids.stream().skip(1).map(id -> fromHub(id, "weir")).toList());

        assertThat(facts)
            .filteredOn(plan.premises.check(importing, facts, true))
            .containsExactly(facts.getFirst());

        workspace.commit(List.of(fromHub("hub", "weir")));
        importing.edit(fromHub("g0", "km"));
        assertThat(importing.commit()).isPositive();
      }
    }
  }

  @Test
  void aLinkThatWasFoundAbsentConflictsOnceItIsMade() {
    var loop = new Link("root", "feeds", "root", "0", Map.of());
    try (var cluster = oneNode();
        var db = cluster.connect();
        var slow = db.branch("main").transaction(Isolation.STRONG)) {
      assertThat(slow.linksAmong("root", Set.of(Edits.parallelTo(loop)))).isEmpty();
      db.branch("main").run(Isolation.WEAK, fast -> fast.link("root", "feeds", "root"));
      slow.edit(Edits.link(loop));
      assertThatThrownBy(slow::commit).isInstanceOf(ConflictException.class);
    }
  }

  private static Edit fromHub(String target, String prop) {
    return Edits.link(new Link("hub", "link", target, "0", Map.of(prop, 1L)));
  }

  private static void writeTables(ImportOptions options, Path dir, String hub) throws IOException {
    options.entities =
        List.of(Files.writeString(dir.resolve("gauges.csv"), "id,type\na,G\nb,G\n" + hub + ",G\n"));
    options.links =
        List.of(
            Files.writeString(
                dir.resolve("links.csv"), "source,target\na,%1$s\nb,%1$s\n".formatted(hub)));
  }

  private static LocalCluster oneNode() {
    return LocalCluster.temporary(ClusterSpec.defaults().withNodes(1).withPort(Ports.freeFor(1)));
  }
}
