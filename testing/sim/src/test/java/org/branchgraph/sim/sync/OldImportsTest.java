package org.branchgraph.sim.sync;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.Edit;
import org.branchgraph.api.Entity;
import org.branchgraph.api.Link;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergeResult;
import org.branchgraph.api.Tag;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.OldImports;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.transaction.Gateway;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimTransaction;
import org.junit.jupiter.api.Test;

/** What release 0.1.0 imported stays, in every branch and copy that sees it. */
class OldImportsTest {
  private static final SimSpec SPEC = SimSpec.of(3).withRetention(5000);
  private static final List<String> RIVER = List.of("spring", "reach", "mouth");

  @Test
  void riverStaysInForksOfEveryAgeAndInTheirBackupsUntilItIsReleased() {
    Pair.play(
        4,
        SPEC,
        pair -> {
          Site site = pair.source;
          long imported = importRiver(site);

          Tag tag = Tag.newBuilder().setBranch("main").setName("old").setStamp(imported).build();
          site.client.call(BranchesGrpc.getCreateTagMethod(), tag);
          site.branch("main").fork("older");
          upgrade(site, OldImports.Survey.ALL_OLD);
          site.branch("main").write(tx -> tx.create("litter", "Reach", Map.of()));
          site.branch("main").fork("newer");
          site.branch("main").forkAt("tagged", imported);
          site.branch("main")
              .write(tx -> RIVER.forEach(id -> tx.edit(Edit.newBuilder().setRelease(id).build())));

          List<ByteString> chunks = new ArrayList<>();
          var backup =
              pair.pump.backup(List.of("*"), 0, moved -> {}, (wave, c) -> chunks.add(c.bytes()));
          pair.target.restore(chunks, List.of(backup.manifest()));
          for (Site each : List.of(site, pair.target)) {
            each.branch("main").forkAt("latest", imported);
            each.branchNames().forEach(name -> deleteSpring(each, name));
            each.age();
            for (String name : List.of("older", "newer", "tagged", "latest")) {
              assertThat(each.graph(name).entities()).as(name).containsKeys("reach", "mouth");
            }
            for (String name : List.of("older", "newer", "tagged", "latest")) {
              each.client.deleteBranch(name);
            }
            each.age();
            assertThat(each.graph("main").entities()).containsOnlyKeys("root");
          }
        });
  }

  @Test
  void forkThatAnEarlierUpgradePassedOverIsKeptToo() {
    Pair.play(
        2,
        SPEC,
        pair -> {
          Site site = pair.source;
          importRiver(site);
          site.branch("main").fork("older");
          site.branch("main")
              .write(tx -> RIVER.forEach(id -> tx.edit(Edit.newBuilder().setKeep(id).build())));
          upgrade(site, OldImports.Survey.UNRECORDED);

          List<Entity> entities = site.branch("older").read(SimTransaction::scan);
          assertThat(entities)
              .allMatch(entity -> entity.getKept() || entity.getId().equals("root"));
        });
  }

  @Test
  void keepingAnOlderForksImportsMakesNoConflict() {
    Pair.play(
        2,
        SPEC,
        pair -> {
          Site site = pair.source;
          importRiver(site);
          site.branch("main").forkMany(List.of("idle", "dry"), 0);
          for (String name : List.of("dry", "main")) {
            String id = name.equals("dry") ? "mouth" : "spring";
            site.branch(name)
                .write(
                    tx -> {
                      if (id.equals("mouth")) {
                        tx.unlink("reach", "flows", "mouth");
                      } else {
                        tx.edit(Edit.newBuilder().setUnlink(attachment()).build());
                      }
                      tx.delete(id);
                    });
          }
          upgrade(site, OldImports.Survey.ALL_OLD);

          for (String fork : List.of("idle", "dry")) {
            MergeResult merged = History.send(site, History.request(fork, "main"));
            assertThat(merged.getConflictsList()).as(fork).isEmpty();
          }
          assertThat(site.graph("main").entities()).containsOnlyKeys("root", "reach");
        });
  }

  @Test
  void importsThatLeftNoTraceAreKept() {
    Pair.play(
        2,
        SPEC,
        pair -> {
          Site site = pair.source;
          importRiver(site);
          site.branch("main")
              .fork("rehung")
              .write(
                  tx -> {
                    tx.link("root", "has", "spring");
                    tx.create("tributary", "Reach", Map.of());
                    tx.link("reach", "fed_by", "tributary");
                    tx.edit(Edit.newBuilder().setUnlink(attachment()).build());
                  });
          Entity retyped = Entity.newBuilder().setId("reach").setType("Reservoir").build();
          site.branch("main").write(tx -> tx.edit(Edit.newBuilder().setPut(retyped).build()));
          site.age();
          upgrade(site, OldImports.Survey.ALL_OLD);

          for (String name : List.of("main", "rehung")) {
            List<Entity> entities = site.branch(name).read(SimTransaction::scan);
            assertThat(entities)
                .hasSizeGreaterThan(RIVER.size())
                .allMatch(entity -> entity.getKept() || entity.getId().equals("root"));
          }
        });
  }

  @Test
  void riverThatAMergeBringsFromAMirrorOfThatReleaseIsKept() {
    Pair.play(
        2,
        SPEC,
        pair -> {
          Site lab = pair.target;
          pair.sync(0, "main");
          lab.branch("origin/main").fork("study");
          importRiver(pair.source);
          pair.sync(0, "main");
          alter(lab, "origin/main", row -> row.setImportsKeptFrom(OldImports.NOT_YET));

          MergeRequest.Builder merge = History.request("origin/main", "study");
          History.send(lab, merge);
          assertRiverIsKept(lab, "study");

          lab.branch("study")
              .write(
                  tx -> {
                    tx.unlink("reach", "flows", "mouth");
                    tx.delete("mouth");
                  });
          pair.source.branch("main").write(tx -> tx.set("mouth", Map.of("flow", 2)));
          pair.sync(0, "main");
          alter(lab, "origin/main", row -> row.setImportsKeptFrom(OldImports.NOT_YET));
          History.send(lab, merge.setPrefer(MergeRequest.Side.SOURCE));
          assertRiverIsKept(lab, "study");
        });
  }

  @Test
  void mirrorsAndDeletedParentsThatAnEarlierUpgradePassedOverAreKeptInTheirForks() {
    Pair.play(
        2,
        SPEC,
        pair -> {
          Site home = pair.source;
          Site lab = pair.target;
          home.branch("main").fork("survey");
          importRiver(home, "survey");
          home.branch("survey").fork("orphan");
          pair.sync(0, "survey");
          home.client.deleteBranch("survey");
          home.age();
          alter(lab, "origin/survey", Branch.Builder::clearDescent);
          upgrade(home, OldImports.Survey.UNRECORDED);
          upgrade(lab, OldImports.Survey.UNRECORDED);
          lab.branch("origin/survey").fork("study");
          lab.client.collect(false);

          assertRiverIsKept(home, "orphan");
          assertRiverIsKept(lab, "study");
        });
  }

  private static void assertRiverIsKept(Site site, String branch) {
    List<Entity> entities = site.branch(branch).read(SimTransaction::scan);
    assertThat(entities).filteredOn(Entity::getKept).extracting(Entity::getId).containsAll(RIVER);
  }

  private static long importRiver(Site site) {
    return importRiver(site, "main");
  }

  /** As that release did: it kept nothing, and linked the root to the head. */
  private static long importRiver(Site site, String branch) {
    site.branch(branch)
        .write(
            tx -> {
              RIVER.forEach(id -> tx.create(id, "Reach", Map.of()));
              tx.link("spring", "flows", "reach");
              tx.link("reach", "flows", "mouth");
            });
    return site.branch(branch)
        .write(tx -> tx.edit(Edit.newBuilder().setLink(attachment()).build()));
  }

  private static Link.Builder attachment() {
    return Link.newBuilder().setSource("root").setType("contains").setTarget("spring").setKey("0");
  }

  private static void deleteSpring(Site site, String branch) {
    site.branch(branch)
        .write(
            tx -> {
              tx.edit(Edit.newBuilder().setUnlink(attachment()).build());
              tx.delete("spring");
            });
  }

  private static void upgrade(Site site, OldImports.Survey found) {
    change(site, update -> OldImports.setSurvey(update, found));
    site.client.collect(false);
  }

  private static void alter(Site site, String branch, UnaryOperator<Branch.Builder> how) {
    change(
        site,
        update -> update.put(how.apply(requireNonNull(update.branchNamed(branch)).toBuilder())));
  }

  private static void change(Site site, Consumer<Catalog.Update> change) {
    Gateway gateway = site.cluster.node(0).gateway();
    var unused =
        gateway
            .lane()
            .submit(
                () -> {
                  gateway.catalog().change(gateway.lane().deadline(5000), change);
                  return Done.DONE;
                });
    site.world.sleep(500);
  }
}
