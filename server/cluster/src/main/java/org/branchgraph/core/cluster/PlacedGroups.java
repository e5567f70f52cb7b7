package org.branchgraph.core.cluster;

import static org.branchgraph.core.runtime.Failure.Kind.NOT_FOUND;

import java.util.ArrayList;
import java.util.List;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogMachine;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.log.Member;
import org.jspecify.annotations.Nullable;

/** Lets the catalog's own group be placed, moved and healed as if it were one more shard. */
public final class PlacedGroups {
  /** From this many nodes on, two failures at once are too likely for a catalog of three. */
  private static final int NODES_FOR_FIVE = 16;

  private PlacedGroups() {}

  /** The catalog's first, then the shards by position. */
  public static List<Shard> all(CatalogView view) {
    List<Shard> groups = new ArrayList<>(view.rows(CatalogTable.CATALOG_GROUP, "").values());
    groups.addAll(view.shards());
    return groups;
  }

  public static @Nullable Shard get(CatalogView view, int id) {
    return view.get(tableOf(id), Integer.toString(id));
  }

  public static Shard require(CatalogView view, int id) {
    Shard group = get(view, id);
    if (group == null) {
      throw NOT_FOUND.because("there is no shard " + id + "; `branchgraph status` lists them");
    }
    return group;
  }

  public static void put(Catalog.Update update, Shard.Builder group) {
    update.put(tableOf(group.getId()), Integer.toString(group.getId()), group.build());
  }

  /** The group with one of its members as the preferred leader. */
  public static Shard.Builder preferring(Shard group, Member leader) {
    int place = Math.max(0, group.getMembersList().indexOf(leader));
    return group.toBuilder()
        .setMembers(0, group.getMembers(place))
        .setMembers(place, group.getMembers(0));
  }

  public static int wantedMembers(int id, Rules rules, int nodes) {
    boolean large = id == CatalogMachine.GROUP && nodes >= NODES_FOR_FIVE;
    return large ? 5 : rules.getReplicas();
  }

  public static String name(int id) {
    return id == CatalogMachine.GROUP ? "the catalog" : "shard " + id;
  }

  private static CatalogTable<Shard> tableOf(int id) {
    return id == CatalogMachine.GROUP ? CatalogTable.CATALOG_GROUP : CatalogTable.SHARDS;
  }

  public static boolean holdsForks(Shard shard) {
    return shard.getFrom() >= Keys.firstPosition(Charter.MAIN_ID + 1);
  }
}
