package org.branchgraph.core.cluster.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Delta;
import org.branchgraph.core.catalog.Draft;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.cluster.NodeRoster;
import org.branchgraph.core.cluster.PlacedGroups;
import org.branchgraph.core.cluster.recovery.ShardPlanner.Part;
import org.branchgraph.core.cluster.recovery.ShardPlanner.Plan;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.log.Member;
import org.junit.jupiter.api.Test;

/** A row has layers 10 to 30. Nodes b and c are lost, and the replica on a ends at layer 20. */
class ShardPlannerTest {
  private static final List<Member> MEMBERS =
      Stream.of("a", "b", "c").map(node -> Member.newBuilder().setNode(node).build()).toList();
  private static final Shard ROW = shard(1, 10, 30);
  private static final ReplicaInventory PARENT =
      ReplicaInventory.newBuilder()
          .setGroup(1)
          .setMember(MEMBERS.getFirst())
          .addAllVoters(MEMBERS)
          .setFrom(Keys.firstPosition(10))
          .setTo(Keys.firstPosition(20))
          .setAppliedIndex(50)
          .build();

  @Test
  void givesUpPositionsWithoutAReplicaIfNoBranchIsThere() {
    Plan plan = plan(15, PARENT);

    assertThat(plan.parts()).extracting(Part::row).containsExactly(shard(1, 10, 20));
  }

  @Test
  void refusesIfABranchIsThere() {
    assertThat(plan(25, PARENT).obstacle()).contains("no replica of the part that was split off");
  }

  @Test
  void revivesAChildThatIsOnlyInTheUnappliedLog() {
    Plan plan = plan(25, PARENT.toBuilder().addUnborn(shard(2, 20, 30)).build());

    assertThat(plan.parts())
        .allMatch(part -> part.survivor() != null)
        .extracting(Part::row)
        .containsExactly(shard(1, 10, 20), shard(2, 20, 30).toBuilder().setParent(1).build());
  }

  @Test
  void aReplicaThatHasSeenTheNextLeaderGoesBeforeOneWithMoreEntriesThatNeverCommitted() {
    ReplicaInventory deposed = PARENT.toBuilder().setLastTerm(2).setUnappliedEntries(9).build();
    ReplicaInventory current = PARENT.toBuilder().setLastTerm(3).setUnappliedEntries(2).build();

    assertThat(Stream.of(deposed, current).max(ShardPlanner.PROGRESS)).contains(current);
  }

  private static Plan plan(int branch, ReplicaInventory replica) {
    Delta catalog =
        Draft.first(
            update -> {
              MEMBERS.forEach(
                  each -> NodeRoster.put(update, NodeRow.newBuilder().setAddress(each.getNode())));
              PlacedGroups.put(update, ROW.toBuilder());
              update.put(Branch.newBuilder().setId(branch).setName("study"));
            });
    Casualties casualties = new Casualties(Draft.viewOf(catalog), List.of("a"), Set.of("b", "c"));
    return new ShardPlanner(casualties, List.of(replica), Set.of(), true).plan(ROW);
  }

  private static Shard shard(int id, int fromLayer, int toLayer) {
    return Shard.newBuilder()
        .setId(id)
        .setFrom(Keys.firstPosition(fromLayer))
        .setTo(Keys.firstPosition(toLayer))
        .addAllMembers(MEMBERS)
        .build();
  }
}
