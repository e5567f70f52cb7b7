package org.branchgraph.files.plan;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimap;
import com.google.common.collect.PeekingIterator;
import com.google.common.hash.BloomFilter;
import com.google.common.hash.Funnels;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.branchgraph.client.Entity;
import org.branchgraph.client.Link;
import org.branchgraph.files.Graph;
import org.branchgraph.files.read.Column.Role;
import org.branchgraph.files.rows.LinkTable;
import org.branchgraph.files.rows.LinkTable.Shape;
import org.branchgraph.files.rows.Staging;
import org.branchgraph.files.scratch.Fact;
import org.branchgraph.files.scratch.Fact.Tag;
import org.branchgraph.files.scratch.Scratch;
import org.branchgraph.files.scratch.Sorter;
import org.branchgraph.files.values.IdSpelling;
import org.branchgraph.files.values.Names;

/**
 * Finds the stored links of reaches between junctions. Such a link names its reach in its origin,
 * but does not touch it. So it is sought first at the junction that the reach's props name. If some
 * reach has none there, because it is new or was edited, all the branch's links are read.
 */
final class JunctionLinks {
  private static final int BATCH_IDS = 1_000;

  /** With more reaches to seek, the filter only lets more links through. */
  private static final int FILTER_IDS = 100_000;

  /** Sorts a link after the rows of its reach. */
  private static final int AFTER_ROWS = Integer.MAX_VALUE;

  private final Staging staging;
  private final Graph graph;
  private final Premises premises;

  /** The rows whose links are still sought, and then the links that may be theirs. */
  private final Sorter byReach;

  /** The ids of those rows. It spares sorting the links of all other reaches. */
  private final BloomFilter<CharSequence> sought =
      BloomFilter.create(Funnels.unencodedCharsFunnel(), FILTER_IDS);

  /** Sorted, they are read by many threads, and each batch from few shards. */
  private final Sorter allEntities;

  JunctionLinks(Staging staging, Graph graph, Premises premises, Scratch scratch) {
    this.premises = premises;
    this.staging = staging;
    this.graph = graph;
    this.byReach = new Sorter(scratch);
    this.allEntities = new Sorter(scratch);
  }

  /** Takes one row for each reach and table, and those of the reaches that are on the branch. */
  void findNear(List<Fact> rows, Map<String, Entity> stored) {
    Multimap<String, Fact> byId = ArrayListMultimap.create();
    Set<String> junctions = new HashSet<>();
    for (Fact row : rows) {
      Entity reach = stored.get(row.name());
      if (reach != null) {
        byId.put(row.name(), row);
        junctions.addAll(
            IdSpelling.named(reach.props().get(staging.sheet(row).propNaming(Role.SOURCE))));
      }
    }
    Set<Fact> found = new HashSet<>();
    premises.read(
        graph,
        Premises.View.FROM_JUNCTIONS,
        junctions.stream().filter(Names::isValid).toList(),
        link ->
            reaches(link)
                .flatMap(id -> byId.get(id).stream())
                .filter(row -> passIfItsLink(row, link))
                .forEach(found::add));
    for (Fact row : rows) {
      if (!found.contains(row)) {
        Tag tag = stored.containsKey(row.name()) ? Tag.ON_BRANCH : Tag.ROW;
        sought.put(row.name());
        byReach.add(Fact.about(row.name(), tag, row.file(), row.line(), -1));
      }
    }
  }

  /** Call it after the last rows. */
  void findFar() {
    if (byReach.size() == 0) {
      return;
    }
    graph.scan(
        null,
        entity -> {
          allEntities.add(Fact.about(entity.id(), Tag.ON_BRANCH, 0, 0, -1));
          return true;
        });
    allEntities.forEachRange(
        range ->
            Iterators.partition(Iterators.transform(range, Fact::name), BATCH_IDS)
                .forEachRemaining(
                    ids -> premises.read(graph, Premises.View.FROM_JUNCTIONS, ids, this::sort)));
    byReach.forEachRange(
        facts -> {
          while (facts.hasNext()) {
            settleReach(facts);
          }
        });
  }

  private void sort(Link link) {
    for (LinkTable table : staging.tables) {
      if (table.shape == Shape.JUNCTIONS && staging.mayHaveMade(link, table)) {
        staging.pass(link, Tag.IN_DOUBT_IF_LINK_IS_LOST, table);
      }
    }
    if (staging.tables.stream().anyMatch(table -> table.isNamed || table.speaksOf(link.type()))) {
      reaches(link)
          .filter(sought::mightContain)
          .forEach(id -> byReach.add(Fact.of(link, Tag.STAYS, AFTER_ROWS, 0, -1).under(id)));
    }
  }

  private void settleReach(PeekingIterator<Fact> facts) {
    String id = facts.peek().name();
    List<Fact> rows = new ArrayList<>();
    Set<Fact> found = new HashSet<>();
    List<Link> others = new ArrayList<>();
    while (facts.hasNext() && facts.peek().name().equals(id)) {
      Fact fact = facts.next();
      if (fact.file() != AFTER_ROWS) {
        rows.add(fact);
      } else if (!rows.isEmpty()) {
        Link link = Link.of(fact.link());
        rows.stream().filter(row -> passIfItsLink(row, link)).forEach(found::add);
        if (!link.origins().isEmpty()) {
          others.add(link);
        }
      }
    }
    rows.removeAll(found);
    for (Fact row : rows) {
      LinkTable table = staging.table(row);
      if (row.tag() == Tag.ON_BRANCH) {
        table.hasLostLink = true;
      }
      others.stream()
          .filter(link -> staging.mayBeUnderAnotherName(link, table))
          .forEach(link -> staging.passForReach(link, Tag.FOREIGN, row));
    }
  }

  /** One without an origin may be the reach's if it has the key that the table would give it. */
  private boolean passIfItsLink(Fact row, Link link) {
    LinkTable table = staging.table(row);
    if (table.owns(link, row.name())) {
      table.hasStoredLinks = true;
      staging.passForReach(link, Tag.OWN, row);
      return true;
    }
    boolean possible =
        Staging.lacksOrigin(link) && !table.hasKeyColumn && table.speaksOf(link.type());
    if (possible) {
      staging.passForReach(link, Tag.IN_DOUBT, row);
    }
    return possible;
  }

  /** The ids of the reaches whose link it may be. */
  private static Stream<String> reaches(Link link) {
    return link.origins().isEmpty()
        ? Stream.of(link.key())
        : Lists.transform(link.origins(), Link.Origin::row).stream()
            .filter(id -> !id.isEmpty())
            .distinct();
  }
}
