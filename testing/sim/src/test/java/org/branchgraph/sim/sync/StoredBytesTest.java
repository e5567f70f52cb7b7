package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.Random;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.ListQuotasRequest;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.SettingsGrpc;
import org.branchgraph.api.Tag;
import org.branchgraph.api.UserQuota;
import org.branchgraph.sim.client.SimClient;
import org.junit.jupiter.api.Test;

/** What a quota of bytes counts. */
class StoredBytesTest {
  @Test
  void whatTagsKeepCountsAfterARebase() {
    Site.play(
        1,
        site -> {
          site.branch("main").fork("wet");
          for (int i = 0; i < 4; i++) {
            Map<String, Object> results = Map.of("flows", noise(new Random(i), 100_000));
            long stamp = site.branch("wet").write(tx -> tx.set("root", results));
            Tag.Builder tag = Tag.newBuilder().setBranch("wet").setName("run-" + i);
            site.client.call(BranchesGrpc.getCreateTagMethod(), tag.setStamp(stamp).build());
            site.populate("main", "dam" + i, 1);
            new Commits(site).rebase("wet", MergeRequest.Side.NEITHER);
          }

          assertThat(bytesOf("admin", site.client)).isBetween(400_000L, 1_000_000L);
        });
  }

  private static ByteString noise(Random random, int size) {
    byte[] bytes = new byte[size];
    random.nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }

  private static long bytesOf(String user, SimClient admin) {
    return admin
        .call(SettingsGrpc.getListQuotasMethod(), ListQuotasRequest.getDefaultInstance())
        .getQuotasList()
        .stream()
        .filter(quota -> quota.getUser().equals(user))
        .mapToLong(UserQuota::getBytesUsed)
        .sum();
  }
}
