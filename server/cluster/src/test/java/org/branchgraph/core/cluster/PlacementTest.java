package org.branchgraph.core.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Draft;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.cluster.placement.Cooldowns;
import org.branchgraph.core.cluster.placement.Plan;
import org.branchgraph.core.cluster.placement.PlannedNodeLoad;
import org.branchgraph.core.cluster.placement.SplitPoints;
import org.branchgraph.core.cluster.status.Census;
import org.branchgraph.core.log.Member;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementTest {
  private static CatalogView found(int hosts, int nodesPerHost, int zones) {
    List<NodeRow> nodes = new ArrayList<>();
    for (int i = 0; i < hosts * nodesPerHost; i++) {
      int host = i / nodesPerHost;
      nodes.add(
          NodeRow.newBuilder()
              .setAddress("n" + i)
              .setHost("h" + host)
              .setZone("z" + host % zones)
              .build());
    }
    Charter charter = new Charter(nodes, Policy.defaults().build(), 1);
    return Draft.viewOf(Draft.first(update -> charter.write(update, 1)));
  }

  @ParameterizedTest
  @CsvSource({"1, 3, 1", "3, 1, 1", "2, 4, 1", "3, 4, 1", "7, 2, 2", "12, 1, 3", "125, 8, 5"})
  void foundersShareTheWorkButNoHostOrZone(int hosts, int nodesPerHost, int zones) {
    CatalogView view = found(hosts, nodesPerHost, zones);

    Map<String, Integer> leads = new HashMap<>();
    Map<String, Integer> holds = new HashMap<>();
    for (Shard shard : view.shards()) {
      List<NodeRow> nodes = NodeRoster.nodesOf(view, shard, null);
      assertThat(nodes).hasSize(3).doesNotHaveDuplicates();
      assertThat(nodes.stream().map(NodeRow::getHost).distinct()).hasSize(Math.min(3, hosts));
      assertThat(nodes.stream().map(NodeRow::getZone).distinct()).hasSize(Math.min(3, zones));
      leads.merge(nodes.getFirst().getAddress(), 1, Integer::sum);
      nodes.forEach(node -> holds.merge(node.getAddress(), 1, Integer::sum));
    }
    int founders = hosts * nodesPerHost;
    int mainShards = Math.min(founders, 256);
    assertThat(view.shardsOf(Charter.MAIN_ID)).hasSize(mainShards);
    assertThat(leads.values()).hasSize(founders).isSubsetOf(1, 2);
    assertThat(leads.values()).filteredOn(count -> count == 2).hasSize(mainShards);
    double mean = 3.0 * (founders + mainShards) / founders;
    assertThat(holds.values())
        .allMatch(count -> count >= Math.floor(mean) - 1 && count <= Math.ceil(mean) + 1);
  }

  @Test
  void theCopysetsOfOneHostLieOnManyOthers() {
    CatalogView view = found(120, 5, 1);
    Map<String, Set<String>> neighbours = new HashMap<>();
    for (Shard shard : view.shards()) {
      List<String> hosts =
          NodeRoster.nodesOf(view, shard, null).stream().map(NodeRow::getHost).toList();
      hosts.forEach(host -> neighbours.computeIfAbsent(host, any -> new HashSet<>()).addAll(hosts));
    }
    assertThat(neighbours.values()).allSatisfy(hosts -> assertThat(hosts).hasSizeGreaterThan(8));
  }

  @Test
  void aReplicaIsRebuiltOnlyOnAHostThatHasNone() {
    CatalogView view = found(3, 2, 1);
    Shard shard = view.shards().iterator().next();
    Member lost = shard.getMembers(1);
    String host = NodeRoster.row(view, lost.getNode()).getHost();
    List<NodeReport> all =
        NodeRoster.all(view).stream()
            .map(node -> NodeReport.newBuilder().setAddress(node.getAddress()).build())
            .toList();
    List<NodeReport> otherHosts =
        all.stream()
            .filter(each -> !NodeRoster.row(view, each.getAddress()).getHost().equals(host))
            .toList();
    Function<List<NodeReport>, PlannedNodeLoad> target =
        reports -> {
          Census census = new Census(view, reports);
          return new Plan(census, new Cooldowns())
              .target(Iterables.get(census.groups(), 1), lost, true);
        };

    assertThat(target.apply(all).node.getHost()).isEqualTo(host);
    assertThat(target.apply(otherHosts)).isNull();
  }

  @Test
  void aSplitFallsBetweenLayersUnlessOneLayerHasMostOfTheLoad() {
    Shard shard = Shard.newBuilder().setFrom(1L << 32).setTo(100L << 32).build();
    long[] three = LongStream.range(0, 90).map(i -> (10 + i / 30) << 32 | i).toArray();
    long[] one = LongStream.range(0, 90).map(i -> 10L << 32 | i).toArray();
    long[] oneEntity = LongStream.range(0, 90).map(i -> 10L << 32 | 7).toArray();

    assertThat(SplitPoints.byLoad(shard, three, 1)).isEqualTo(11L << 32);
    assertThat(SplitPoints.byLoad(shard, one, 1)).isEqualTo(10L << 32 | 45);
    assertThat(SplitPoints.byLoad(shard, oneEntity, 1)).isZero();

    long[] fewNeighbours =
        LongStream.range(0, 90).map(i -> (i < 10 ? 9L : 10L) << 32 | i).toArray();
    assertThat(SplitPoints.byLoad(shard, fewNeighbours, 1)).isEqualTo(10L << 32);
    assertThat(SplitPoints.byLoad(shard, fewNeighbours, 6)).isEqualTo(10L << 32 | 45);
  }
}
