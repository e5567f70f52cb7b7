package org.branchgraph.server.bolt;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.branchgraph.api.Begin;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.core.transaction.session.Surroundings;
import org.branchgraph.core.transaction.snapshot.Fallbacks;
import org.branchgraph.server.Address;
import org.junit.jupiter.api.Test;

/** The drivers of one machine get the same routing table. */
class SharedTableTest {
  private final DriverSearches searches = new DriverSearches(Ticker.systemTicker());

  @Test
  void aRefusedWeakReadLeavesAnotherDriversWritesOnThisSide() {
    var cut = new Fallbacks.Cut(List.of("127.0.0.1:7410"), true);
    var around = new Surroundings(false, false, List.of(), cut.beyond(), cut);
    var inWriteMode =
        new Terms(
            "main",
            BranchInfo.getDefaultInstance(),
            new Bookmarks(Map.of()),
            Begin.getDefaultInstance(),
            false,
            Optional.empty());
    assertThat(connect().sendOn(inWriteMode, around).code).isEqualTo(BoltFailure.CUT_OFF);

    Object servers = connect().table(inWriteMode, around, List.of()).get("servers");

    assertThat(servers)
        .asInstanceOf(InstanceOfAssertFactories.LIST)
        .as("the other driver's table")
        .contains(Map.of("role", "WRITE", "addresses", List.of("127.0.0.1:7403")));
  }

  private Routing connect() {
    return new Routing(Address.parse("127.0.0.1:7400"), InetAddress.getLoopbackAddress(), searches);
  }
}
