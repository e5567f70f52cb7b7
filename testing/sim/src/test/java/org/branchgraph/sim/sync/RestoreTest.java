package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.branchgraph.sim.sync.History.play;

import java.util.List;
import org.branchgraph.api.AlterBranchRequest;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.api.BranchName;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.MergeConflict;
import org.branchgraph.api.Tag;
import org.branchgraph.sim.model.Graph;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A restored cluster gives the answers that the original would have given. */
class RestoreTest {
  @Test
  void randomHistoriesGoOnThroughTwoRestores() {
    play(
        20,
        first -> {
          History history = first;
          for (int step = 1; step <= 90; step++) {
            history.takeRandomStep();
            if (step % 15 == 0) {
              history.backUp();
            }
            if (step == 30 || step == 60) {
              history = history.restored("restored" + step);
            }
          }
          history.site.assertSound();
        });
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void commitsThatLeaveNoChangeStillMakeABase(boolean cancelOut, boolean afterFirstStop) {
    play(
        1,
        home -> {
          home.fork("main", "a");
          home.set("main", "r0", 7);
          if (afterFirstStop) {
            home.set("a", "r1", 8);
            home.merge("a", "main");
          }
          if (cancelOut) {
            home.set("a", "link", 1);
          }
          home.set("a", "link", 0);
          home.fork("a", "b");
          home.merge("main", "a");
          home.merge("main", "b");
          home.set("b", "r0", 9);
          var request = History.request("b", "a").setDryRun(true);
          var conflicts = History.send(home.site, request).getConflictsList();
          assertThat(conflicts).extracting(MergeConflict::getId).containsExactly("r0");

          History history = home;
          for (String name : List.of("restored", "again")) {
            history.backUp();
            history = history.restored(name);
            assertThat(History.send(history.site, request).getConflictsList()).isEqualTo(conflicts);
            history.age();
          }
          history.site.assertSound();
        });
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void parentDeletedBetweenBackupsAddsNoBase(boolean olderForkMerged, boolean aged) {
    play(
        1,
        home -> {
          home.fork("main", "old");
          home.fork("main", "other");
          home.set("old", "r0", 7);
          home.merge("old", "main");
          home.fork("old", "early");
          home.backUp();
          if (olderForkMerged) {
            home.set("early", "gauge", 1);
            home.merge("early", "other");
          }
          home.fork("old", "a");
          home.delete("old");
          home.fork("a", "b");
          home.set("main", "r1", 8);
          home.merge("main", "b");
          home.set("b", "r1", 9);
          home.merge("main", "a");
          home.backUp();

          History restored = home.restored("restored");
          if (aged) {
            restored.age();
          }
          restored.merge("b", "main");
          restored.merge("a", "main");
          assertThat(restored.stored("main")).containsEntry("r1", 9L);
          restored.site.assertSound();
        });
  }

  @Test
  void branchDeletedBetweenBackupsStaysTheBaseOfThoseThatTookIt() {
    play(
        1,
        home -> {
          List.of("old", "a", "b").forEach(name -> home.fork("main", name));
          home.set("old", "r0", 7);
          home.merge("old", "a");
          home.backUp();
          home.set("old", "r1", 8);
          home.merge("old", "b");
          home.delete("old");
          home.backUp();

          History restored = home.restored("restored");
          restored.age();
          restored.set("a", "r0", 9);
          restored.merge("a", "b");
          restored.site.assertSound();
        });
  }

  @Test
  void tagsProtectionAndTimesToLiveComeBack() {
    play(
        1,
        home -> {
          Site site = home.site;
          home.fork("main", "wet");
          home.set("wet", "r0", 1);
          Graph tagged = site.graph("wet");
          Tag tag =
              site.client.call(
                  BranchesGrpc.getCreateTagMethod(),
                  Tag.newBuilder().setBranch("wet").setName("v1").build());
          home.set("wet", "r0", 2);
          home.backUp();
          var alter = AlterBranchRequest.newBuilder().setName("wet").setTtlMillis(86_400_000);
          alter.getWritersBuilder().addUsers("hydrology");
          BranchInfo before = site.client.call(BranchesGrpc.getAlterBranchMethod(), alter.build());
          long untagged = site.populate("main", "more", 1);
          home.backUp();

          History restored = home.restored("restored");
          assertThatThrownBy(() -> restored.site.branch("main").forkAt("past", untagged))
              .hasMessageContaining("past retention");
          restored.age();
          BranchInfo after = restored.site.branch("wet").info();
          assertThat(after.getWritersList()).containsExactly("hydrology");
          assertThat(after.getOwner()).isEqualTo("admin");
          assertThat(after.getExpiresUnixMillis()).isEqualTo(before.getExpiresUnixMillis());
          BranchName wet = BranchName.newBuilder().setName("wet").build();
          assertThat(restored.site.client.call(BranchesGrpc.getListTagsMethod(), wet).getTagsList())
              .containsExactly(tag);
          assertThat(Site.graph(restored.site.branch("wet").at(tag.getStamp()))).isEqualTo(tagged);
        });
  }

  @Test
  void restoredClusterGoesOnSyncingToAPartnerThatWasAheadAndTakesItsStudies() {
    play(
        4,
        home -> {
          History lab = home.another("lab");
          home.sync("main", lab, "basin");
          lab.fork("basin/main", "early");
          lab.set("early", "r0", 1);
          lab.sync("early", home, "lab");
          home.merge("lab/early", "main");
          home.backUp();
          home.set("main", "gauge", 1);
          home.sync("main", lab, "basin");
          lab.fork("basin/main", "late");

          History restored = home.restored("restored");
          restored.takeOver("main", lab, "basin");
          for (int round = 0; round < 2; round++) {
            restored.editAtRandom("main");
            restored.sync("main", lab, "basin");
            assertThat(lab.site.digest("basin/main")).isEqualTo(restored.site.digest("main"));
            restored.age();
          }
          lab.set("early", "r0", 0);
          for (String study : new String[] {"early", "late"}) {
            lab.editAtRandom(study);
            lab.sync(study, restored, "lab");
            restored.merge("lab/" + study, "main");
          }
          lab.site.assertSound();
          restored.site.assertSound();
          assertThatThrownBy(() -> home.sync("main", lab, "basin"))
              .hasMessageContaining("mirrors another cluster");
        });
  }

  @Test
  void restoredPartnersStudyStillComesHome() {
    play(
        3,
        home -> {
          History lab = home.another("lab");
          home.sync("main", lab, "basin");
          lab.fork("basin/main", "study");
          lab.set("study", "r0", 1);
          lab.sync("study", home, "lab");
          home.merge("lab/study", "main");
          lab.backUp();

          History restored = lab.restored("restored");
          restored.set("study", "r0", 0);
          home.editAtRandom("main");
          home.sync("main", restored, "basin");
          restored.merge("basin/main", "study");
          restored.sync("study", home, "lab");
          home.merge("lab/study", "main");
        });
  }
}
