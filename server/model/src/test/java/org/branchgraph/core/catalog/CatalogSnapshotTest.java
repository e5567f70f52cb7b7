package org.branchgraph.core.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.branchgraph.core.log.Member;
import org.junit.jupiter.api.Test;

class CatalogSnapshotTest {
  private static final List<String> NODES = List.of("a", "b", "c", "d");

  @Test
  void whatEditionsShareIsNeverOutOfDateForAnyOfThem() {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      List<CatalogSnapshot> editions = new ArrayList<>(List.of(CatalogSnapshot.EMPTY));
      for (int version = 1; version <= 30; version++) {
        editions.add(editions.getLast().with(version, List.of(anyChange(random, version))));
        CatalogSnapshot asked =
            editions.get(random.nextBoolean() ? version : random.nextInt(version));
        CatalogSnapshot afresh =
            CatalogSnapshot.EMPTY.with(asked.version(), asked.whole().getChangesList());
        String node = NODES.get(random.nextInt(NODES.size()));

        assertThat(asked.rows(CatalogTable.NODES, "").values())
            .containsExactlyElementsOf(
                NODES.stream()
                    .flatMap(each -> afresh.rows(CatalogTable.NODES, each).values().stream())
                    .toList());
        assertThat(asked.shardsOn(node))
            .isEqualTo(
                afresh.shards().stream()
                    .filter(shard -> shard.getMembers(0).getNode().equals(node))
                    .toList());
      }
    }
  }

  @Test
  void aWholeCatalogReplacesAnEditionAndSharesTheRowsThatAreTheSame() {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      CatalogSnapshot common = changed(CatalogSnapshot.EMPTY, random, 10);
      CatalogSnapshot own = changed(common, random, 3);
      CatalogSnapshot leaders = changed(common, random, 4);
      NODES.forEach(own::shardsOn);

      CatalogSnapshot adopted = own.withOnly(leaders.version(), leaders.whole().getChangesList());

      assertThat(adopted.whole()).isEqualTo(leaders.whole());
      assertThat(adopted.room()).isEqualTo(leaders.room());
      assertThat(adopted.shards()).containsExactlyElementsOf(leaders.shards());
      for (String node : NODES) {
        assertThat(adopted.shardsOn(node)).isEqualTo(leaders.shardsOn(node));
        NodeRow row = own.get(CatalogTable.NODES, node);
        if (row != null && row.equals(leaders.get(CatalogTable.NODES, node))) {
          assertThat(adopted.get(CatalogTable.NODES, node)).isSameAs(row);
        }
      }
    }
  }

  private static CatalogSnapshot changed(CatalogSnapshot first, Random random, int times) {
    CatalogSnapshot edition = first;
    for (int i = 0; i < times; i++) {
      long version = edition.version() + 1;
      edition = edition.with(version, List.of(anyChange(random, version)));
    }
    return edition;
  }

  private static RowChange anyChange(Random random, long version) {
    String node = NODES.get(random.nextInt(NODES.size()));
    int id = 1 + random.nextInt(4);
    boolean ofShard = random.nextBoolean();
    MessageLite row =
        ofShard
            ? Shard.newBuilder()
                .setId(id)
                .setFrom(id)
                .addMembers(Member.newBuilder().setNode(node))
                .build()
            : NodeRow.newBuilder().setAddress(node).setName("node-" + version).build();
    RowChange.Builder change =
        RowChange.newBuilder()
            .setVersion(version)
            .setPath(ofShard ? CatalogTable.SHARDS.path("" + id) : CatalogTable.NODES.path(node));
    return (random.nextInt(4) == 0 ? change : change.setValue(row.toByteString())).build();
  }
}
