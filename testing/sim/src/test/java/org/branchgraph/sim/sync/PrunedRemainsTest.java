package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.CommitRange;
import org.branchgraph.api.Manifest;
import org.branchgraph.api.MergeConflict;
import org.branchgraph.api.MergeRequest.Side;
import org.branchgraph.api.MergeResult;
import org.branchgraph.api.Tag;
import org.branchgraph.pump.Pump;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.model.Graph;
import org.branchgraph.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Merges of an id whose remains one branch or copy has pruned, or would prune. */
class PrunedRemainsTest {
  private static final ByteString DRAWING = ByteString.copyFromUtf8("the first weir");

  /** What happens to the second weir's remains in the restored cluster. */
  enum Then {
    NOTHING,
    UNDONE_RETURN,
    REVERTED_RETURN,
    PUT,
    TWO_PUTS
  }

  @ParameterizedTest
  @EnumSource
  void restoredClusterGivesAnEntityNothingOfAnEarlierOne(Then then) {
    assertNothingOfTheFirstWeir(then, false);
  }

  @ParameterizedTest
  @EnumSource
  void norIfItWasSweptWithOneAsOldAsThat(Then then) {
    assertNothingOfTheFirstWeir(then, true);
  }

  private static void assertNothingOfTheFirstWeir(Then then, boolean withPond) {
    play(
        home -> {
          Backups backups = new Backups(home);
          long second = collectTwoWeirs(home, withPond, backups::add);
          Site heir = backups.restored();
          Graph wanted = weirOf(heir, second);
          heir.branch("main").fork("target");

          switch (then) {
            case NOTHING -> {}
            case UNDONE_RETURN -> {
              long before = heir.branch("target").latestStamp();
              heir.tag("target", "before", before);
              bringBack(heir, second, "trial", "target");
              collectWeir(heir, "target");
              new Commits(heir).reset("target", before);
            }
            case REVERTED_RETURN -> {
              long before = heir.branch("target").latestStamp();
              heir.tag("target", "before", before);
              long back = bringBack(heir, second, "trial", "target");
              heir.tag("target", "back", back);
              collectWeir(heir, "target");
              Merges merges = new Merges(heir);
              var range = CommitRange.newBuilder().setAfter(before).setLast(back);
              merges.run(merges.request("target", "target").setRevert(range).setRevertAll(true));
            }
            case PUT -> putAndCollect(heir);
            case TWO_PUTS -> {
              putAndCollect(heir);
              putAndCollect(heir);
            }
          }
          bringBack(heir, second, "study", "target");

          assertThat(heir.graph("target").only("weir"::equals)).isEqualTo(wanted);
          heir.assertSound();
        });
  }

  @Test
  void norDoesAMirror() {
    play(
        home -> {
          Site lab = another(home, "lab");
          collectTwoWeirs(
              home,
              false,
              () -> {
                new Pump(home.client.remote(), home.workers)
                    .sync(lab.client.remote(), "basin", List.of("main"), 0, moved -> {});
                if (lab.graph("basin/main").entities().containsKey("weir")) {
                  lab.branch("basin/main").fork("study");
                }
              });
          lab.branch("study").write(tx -> tx.link("root", "studies", "weir"));
          lab.branch("basin/main").fork("target");

          assertThat(new Merges(lab).merge("study", "target").getConflictsList()).isEmpty();

          assertThat(lab.graph("target").only("weir"::equals))
              .isEqualTo(lab.graph("study").only("weir"::equals));
        });
  }

  @Test
  void norDoesAMergeThatHandsOnALaterOneAsRemains() {
    play(
        site -> {
          makeWeir(site, "first", DRAWING);
          collectWeir(site, "main");
          site.branch("main").write(tx -> tx.create("weir", "Weir", Map.of()));
          site.branch("main").write(tx -> tx.delete("weir"));
          long made = site.branch("main").fork("wet").write(tx -> addWeir(tx, "third"));
          site.tag("wet", "made", made);
          collectWeir(site, "wet");
          site.branch("wet").forkAt("study", made).write(tx -> tx.link("root", "studies", "weir"));

          new Merges(site).merge("wet", "main");
          new Merges(site).merge("study", "main");

          assertThat(site.graph("main").only("weir"::equals))
              .isEqualTo(site.graph("study").only("weir"::equals));
        });
  }

  @Test
  void putOnRemainsComesBackAsTheUpdateThatItWouldHaveBeen() {
    play(
        site -> {
          long first = makeWeir(site, "first", DRAWING);
          Consumer<SimTransaction> put =
              tx -> tx.put("weir", "Weir", Map.of("second", true), ByteString.EMPTY);
          collectWeir(site, "main");
          long second = site.branch("main").write(put);
          site.tag("main", "second", second);
          site.age();
          assertThat(site.hasRemainsOf("weir")).isTrue();

          site.branch("main").forkAt("uncollected", first).write(put);

          bringBack(site, second, "study", "main");

          assertThat(site.graph("main").only("weir"::equals))
              .isEqualTo(site.graph("uncollected").only("weir"::equals));
        });
  }

  @ParameterizedTest
  @CsvSource({"true,false", "false,true", "true,true"})
  void whatAPickSharedKeepsItsRemains(boolean rebases, boolean restores) {
    play(
        home -> {
          home.branch("main").fork("study");
          long made = home.branch("study").write(tx -> addWeir(tx, "first"));
          new Commits(home).pick("study", made, "main", Side.NEITHER);
          collectWeir(home, "main");
          if (rebases) {
            new Commits(home).rebase("study", Side.NEITHER);
          }
          Site site = restores ? home.restoredAs("heir") : home;
          site.forgetPartners();
          // Merge bases are swept once a minute, and keep a replaced branch until then.
          prune(site);
          site.world.sleep(61_000);
          prune(site);
          long edit =
              site.branch("study")
                  .write(
                      tx -> {
                        tx.set("weir", Map.of("height", 2));
                        tx.link("root", "studies", "weir");
                      });

          assertThat(new Commits(site).pick("study", edit, "main", Side.NEITHER).getConflictsList())
              .isEmpty();

          assertThat(site.graph("main").only("weir"::equals))
              .isEqualTo(site.graph("study").only("weir"::equals));
        });
  }

  @Test
  @KnownIssue(
      cause = "one base has no record of the pruned entity",
      failsWith = "the conflicts of the last merge.*prop height \\(bases differ\\)")
  void idThatIsUsedAgainAfterPruningMakesNoConflictBetweenBases() {
    play(
        site -> {
          Merges merges = new Merges(site);
          Consumer<SimTransaction> put =
              tx -> tx.put("weir", "Weir", Map.of("height", 1), ByteString.EMPTY);
          site.branch("main").write(put);
          prune(site);
          prune(site);
          assertThat(site.hasRemainsOf("weir")).isFalse();
          site.branch("main").fork("other").write(tx -> tx.set("root", Map.of("flow", 7)));
          site.branch("main").write(put.andThen(tx -> tx.keep("weir")));
          site.branch("main").fork("wet");
          merges.merge("other", "wet");
          merges.merge("other", "main");
          site.branch("wet").write(tx -> tx.set("weir", Map.of("height", 2)));

          assertThat(merges.merge("wet", "main").getConflictsList())
              .extracting(PrunedRemainsTest::brief)
              .as("the conflicts of the last merge")
              .isEmpty();
        });
  }

  private static String brief(MergeConflict conflict) {
    return String.join(" ", conflict.getKind(), conflict.getName(), conflict.getBase());
  }

  private static void putAndCollect(Site site) {
    site.branch("target").write(tx -> tx.put("weir", "Weir", Map.of(), ByteString.EMPTY));
    collectWeir(site, "target");
  }

  /**
   * The copy gets the first one's remains, which are pruned. Returns a stamp of the second.
   *
   * @param withPond whether an entity that was made with the first is swept with the second
   */
  private static long collectTwoWeirs(Site site, boolean withPond, Runnable copy) {
    makeWeir(
        site,
        "first",
        DRAWING,
        tx -> {
          tx.create("pond", "Pond", Map.of());
          tx.link("root", "has", "pond");
        });
    collectWeir(site, "main");
    copy.run();
    site.client.call(
        BranchesGrpc.getDeleteTagMethod(),
        Tag.newBuilder().setBranch("main").setName("first").build());
    for (int round = 0; round < 8 && site.hasRemainsOf("weir"); round++) {
      prune(site);
      copy.run();
    }
    assertThat(site.hasRemainsOf("weir")).as("the first weir's remains").isFalse();
    Consumer<SimTransaction> dam =
        tx -> {
          if (withPond) {
            tx.link("weir", "holds", "pond");
            tx.link("pond", "feeds", "weir");
            tx.unlink("root", "has", "pond");
          }
        };
    long second = makeWeir(site, "second", ByteString.EMPTY, dam);
    copy.run();
    collectWeir(site, "main");
    copy.run();
    return second;
  }

  private static void prune(Site site) {
    site.branch("main").write(tx -> tx.set("root", Map.of("at", site.world.random().nextLong())));
    site.age();
  }

  private static long makeWeir(Site site, String name, ByteString content) {
    return makeWeir(site, name, content, _ -> {});
  }

  /** It has a prop of that name, and so has a tag of it. */
  private static long makeWeir(
      Site site, String name, ByteString content, Consumer<SimTransaction> more) {
    long stamp =
        site.branch("main")
            .write(
                tx -> {
                  tx.create("weir", "Weir", Map.of(), content);
                  tx.set("weir", Map.of(name, true));
                  tx.link("root", "has", "weir");
                  more.accept(tx);
                });
    site.tag("main", name, stamp);
    return stamp;
  }

  private static void addWeir(SimTransaction tx, String prop) {
    tx.create("weir", "Weir", Map.of(prop, true));
    tx.link("root", "has", "weir");
  }

  private static void collectWeir(Site site, String branch) {
    site.branch(branch)
        .write(
            tx -> {
              tx.unlink("root", "has", "weir");
              tx.unlink("root", "studies", "weir");
            });
    site.age();
    assertThat(site.graph(branch).entities()).doesNotContainKey("weir");
  }

  private static Graph weirOf(Site site, long stamp) {
    site.branch("main").forkAt("past", stamp);
    return site.graph("past").only("weir"::equals);
  }

  private static long bringBack(Site site, long stamp, String study, String target) {
    site.branch("main").forkAt(study, stamp).write(tx -> tx.link("root", "studies", "weir"));
    MergeResult result = new Merges(site).merge(study, target);
    assertThat(result.getConflictsList()).isEmpty();
    return result.getStamp();
  }

  private static Site another(Site site, String name) {
    return new Site(site.world, site.cluster.spec().named(name));
  }

  private static void play(Consumer<Site> script) {
    Seeds.run(2, world -> script.accept(new Site(world, SimSpec.of(1).withRetention(3000))));
  }

  /** A full backup and its increments. */
  private record Backups(Site site, List<Manifest> manifests, List<ByteString> chunks) {
    Backups(Site site) {
      this(site, new ArrayList<>(), new ArrayList<>());
    }

    void add() {
      long since = manifests.isEmpty() ? 0 : manifests.getLast().getStamp();
      manifests.add(
          new Pump(site.client.remote(), site.workers)
              .backup(List.of("*"), since, moved -> {}, (wave, chunk) -> chunks.add(chunk.bytes()))
              .manifest());
    }

    Site restored() {
      Site heir = another(site, "heir");
      heir.restore(chunks, manifests);
      return heir;
    }
  }
}
