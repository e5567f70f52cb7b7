package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.branchgraph.api.BranchName;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.ListPartnersRequest;
import org.branchgraph.api.NamedSnapshot;
import org.branchgraph.api.PartnerList;
import org.branchgraph.api.SyncSourceGrpc;
import org.branchgraph.pump.Mirroring;
import org.branchgraph.pump.Partner;
import org.branchgraph.pump.Pump;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** Backups, restores and syncs meet branches that go away, or are in the way. */
class CopiesBesideDeletionsTest {
  @Test
  @KnownIssue(
      cause = "a purge ignores a backup's pins",
      failsWith = "the backup's error.*(EXPIRED|NOT_FOUND)")
  void aBackupOutlastsThePurgeOfOneFork() {
    Seeds.run(
        1,
        world -> {
          Site site = new Site(world, SimSpec.of(3).withRetention(20_000));
          site.populate("main", "a", 1);
          site.branch("main").fork("wet");
          site.populate("wet", "b", 1);
          AtomicBoolean purged = new AtomicBoolean();
          Pump.Sink sink =
              (wave, chunk) -> {
                if (!purged.getAndSet(true)) {
                  site.client.deleteBranch("wet");
                  site.client.call(
                      BranchesGrpc.getPurgeBranchMethod(),
                      BranchName.newBuilder().setName("wet").build());
                  site.age();
                }
              };
          Pump pump = new Pump(site.client.remote(), site.workers);

          assertThat(ClientError.codeOf(() -> pump.backup(List.of("*"), 0, moved -> {}, sink)))
              .as("the backup's error")
              .isNull();
        });
  }

  @Test
  @KnownIssue(cause = "only unpublished runs are listed", failsWith = "what is left of the restore")
  void aRestoreThatIsRefusedAtItsEndCanBeGivenUp() {
    Pair.play(
        1,
        pair -> {
          pair.source.populate("main", "a", 1);
          pair.source.branch("main").fork("wet");
          pair.target.branch("main").fork("wet");
          assertThatThrownBy(() -> pair.source.restoreInto(pair.target))
              .hasMessageContaining("'wet' exists");

          PartnerList listed =
              pair.target.client.call(
                  SyncSourceGrpc.getListPartnersMethod(), ListPartnersRequest.getDefaultInstance());
          assertThat(listed.getPartnersList()).as("what is left of the restore").isNotEmpty();
        });
  }

  @Test
  @KnownIssue(
      cause = "a deleted mirror is restored as the cluster's own layer",
      failsWith = "the verification's error.*DENIED")
  void aRestoredPartnerVerifiesAMirrorWhoseParentWasDeleted() {
    Pair.play(
        1,
        pair -> {
          pair.source.branch("main").fork("wet");
          pair.source.populate("wet", "b", 1);
          pair.source.branch("wet").fork("wetter");
          pair.source.populate("wetter", "c", 1);
          pair.sync(100, "*");
          pair.target.branch("origin/wetter").fork("study");
          pair.source.client.deleteBranch("wet");
          pair.target.client.deleteBranch("origin/wet");
          Site heir = pair.target.restoredAs("heir");
          pair.source.populate("wetter", "d", 1);
          List<NamedSnapshot> sent =
              pair.pump.sync(heir.client.remote(), "", List.of("*"), 100, moved -> {}).branches();
          Mirroring mirroring = new Mirroring(pair.source.client.remote(), pair.source.workers);
          Partner partner = new Partner(heir.client.remote(), "");

          assertThat(ClientError.codeOf(() -> mirroring.differing(sent, partner)))
              .as("the verification's error")
              .isNull();
        });
  }
}
