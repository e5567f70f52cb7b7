package org.branchgraph.bench;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntSupplier;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.branchgraph.bench.Acknowledged.Kind;
import org.branchgraph.client.Transaction;
import org.jspecify.annotations.Nullable;

/** Draws the edits of weak commits. Belongs to one thread. */
final class WeakEdits {
  private static final String ADDED_LINK = "added";
  private static final int DRAWS_FOR_A_LINK = 8;

  /**
   * How to see that an edit took effect.
   *
   * @param lasts whether no later edit of the mix undoes it
   * @param isUnique whether no other branch can have made the same change
   * @param book to be given the commit's stamp once that is known
   * @param ifUnsampled to be run once the edit is acknowledged, unless it will be read back
   */
  record Trace(
      String description,
      Predicate<Transaction> shows,
      boolean lasts,
      boolean isUnique,
      LongConsumer book,
      Runnable ifUnsampled) {
    Trace(
        String description,
        Predicate<Transaction> shows,
        boolean lasts,
        boolean isUnique,
        LongConsumer book) {
      this(description, shows, lasts, isUnique, book, () -> {});
    }
  }

  private final Workload workload;
  private final Basin basin;
  private final Team team;
  private final Draws draws;
  private final SplittableRandom random;
  private final double[] weights;

  WeakEdits(Workload workload, Basin basin, Team team, Draws draws) {
    this.workload = workload;
    this.basin = basin;
    this.team = team;
    this.draws = draws;
    this.random = draws.random();
    Workload.WeakEdit edit = workload.weakEdit();
    this.weights =
        new double[] {
          edit.setProps(),
          edit.addLink(),
          edit.removeLink(),
          edit.createEntity(),
          edit.replaceContent()
        };
  }

  /** Adds one commit's edits, and returns their traces. No other overwrites the last. */
  List<Trace> addTo(Edits tx, Scenario scenario) {
    return Stream.generate(() -> addOne(tx, scenario))
        .limit(workload.weakEdit().editsPerCommit())
        .toList();
  }

  private Trace addOne(Edits tx, Scenario scenario) {
    return switch (draws.weighted(weights)) {
      case 0 -> setProps(tx, scenario);
      case 1 -> addLink(tx, scenario);
      case 2 -> removeLink(tx, scenario);
      case 3 -> createEntity(tx, scenario);
      default -> replaceContent(tx);
    };
  }

  private Trace setProps(Edits tx, Scenario scenario) {
    int entity = draws.entity();
    String id = Basin.id(entity);
    String[] names = basin.measures();
    int first = random.nextInt(names.length);
    int second = (first + random.nextInt(1, names.length)) % names.length;
    long one = random.nextLong(1L << 31);
    long other = random.nextLong(1L << 31);
    Map<String, Object> props = Map.of(names[first], one, names[second], other);
    tx.set(id, props);
    return new Trace(
        "a change of props",
        reader ->
            reader
                .get(id)
                .filter(e -> e.props().entrySet().containsAll(props.entrySet()))
                .isPresent(),
        false,
        true,
        stamp -> {
          if (entity % workload.followedOneIn() == 0) {
            scenario.acknowledged().set(entity, first, one, stamp);
            scenario.acknowledged().set(entity, second, other, stamp);
          }
        });
  }

  private Trace addLink(Edits tx, Scenario scenario) {
    int drawn = draws.entity();
    boolean hasRoom = hasRoom(scenario, drawn);
    AddedLinks.Link surplus = hasRoom ? null : scenario.addedLinks().take(drawn);
    if (surplus != null) {
      return unlink(tx, scenario, surplus);
    }
    int source = hasRoom ? drawn : anyWithRoom(scenario);
    int target = draws.chance(workload.graph().hubLinkShare()) ? draws.hub() : draws.entity();
    String key = tx.link(Basin.id(source), ADDED_LINK, Basin.id(target));
    return new Trace(
        "a new link",
        reader -> hasLink(reader, Basin.id(source), ADDED_LINK, key),
        true,
        true,
        stamp -> scenario.acknowledged().add(Kind.ADDED_LINKS, 1),
        () ->
            scenario
                .addedLinks()
                .offer(source, target, key, workload.weakEdit().addedLinksMax() == null));
  }

  /** If the entity may gain another link, counts that link. */
  private boolean hasRoom(Scenario scenario, int entity) {
    Integer max = workload.weakEdit().addedLinksMax();
    return max == null || scenario.addedLinks().reserve(entity, scenario.partOf(max));
  }

  /** For a link that a full entity cannot take. A small basin may be full throughout. */
  private int anyWithRoom(Scenario scenario) {
    int entity = draws.anyEntity();
    for (int tries = 1; tries < DRAWS_FOR_A_LINK && !hasRoom(scenario, entity); tries++) {
      entity = draws.anyEntity();
    }
    return entity;
  }

  /** Removes a cross link or an added one, never the tree's, so nothing becomes unreachable. */
  private Trace removeLink(Edits tx, Scenario scenario) {
    Trace removed = removeCrossLink(tx, scenario, draws::entity, DRAWS_FOR_A_LINK);
    if (removed != null) {
      return removed;
    }
    AddedLinks.Link spare = scenario.addedLinks().takeAny();
    if (spare != null) {
      return unlink(tx, scenario, spare);
    }
    removed = removeCrossLink(tx, scenario, draws::anyEntity, DRAWS_FOR_A_LINK * team.size());
    return removed != null ? removed : addLink(tx, scenario);
  }

  private @Nullable Trace removeCrossLink(
      Edits tx, Scenario scenario, IntSupplier entities, int tries) {
    for (int i = 0; i < tries; i++) {
      int entity = entities.getAsInt();
      int[] targets = basin.crossLinks(entity);
      for (int key = 0; key < targets.length; key++) {
        if (team.owns((long) entity + key) && scenario.claimLink(entity, key)) {
          return unlink(
              tx,
              entity,
              Basin.CROSS_LINK,
              targets[key],
              Integer.toString(key),
              removal(scenario, entity, key));
        }
      }
    }
    return null;
  }

  private static LongConsumer removal(Scenario scenario, int entity, int key) {
    return stamp -> scenario.removed(new Scenario.CrossLink(entity, key));
  }

  private Trace createEntity(Edits tx, Scenario scenario) {
    int drawn = draws.entity();
    String source = Basin.id(hasRoom(scenario, drawn) ? drawn : anyWithRoom(scenario));
    // Not from the seed: a second run on the same cluster must not meet the first one's ids.
    String id = "n" + Long.toHexString(ThreadLocalRandom.current().nextLong());
    ByteString content = Basin.content(workload.weakEdit().newContentBytes(), random);
    tx.create(id, Basin.ENTITY_TYPE, basin.props(random), content);
    tx.link(source, ADDED_LINK, id, "0");
    return new Trace(
        "a new entity",
        reader -> hasContent(reader, id, content) && reader.linksTo(id).count() == 1,
        true,
        true,
        stamp -> {
          scenario.acknowledged().add(Kind.CREATED_ENTITIES, 1);
          scenario.acknowledged().add(Kind.ADDED_LINKS, 1);
        });
  }

  private Trace replaceContent(Edits tx) {
    String id = Basin.id(draws.entity());
    ByteString content = Basin.content(workload.graph().contentBytes(), random);
    tx.setContent(id, content);
    return new Trace(
        "new content",
        reader -> hasContent(reader, id, content),
        false,
        content.size() >= 16,
        stamp -> {});
  }

  private static Trace unlink(Edits tx, Scenario scenario, AddedLinks.Link link) {
    return unlink(
        tx,
        link.source(),
        ADDED_LINK,
        link.target(),
        link.key(),
        stamp -> scenario.acknowledged().add(Kind.ADDED_LINKS, -1));
  }

  private static Trace unlink(
      Edits tx, int source, String type, int target, String key, LongConsumer book) {
    tx.unlink(Basin.id(source), type, Basin.id(target), key);
    return new Trace(
        "a link's removal",
        reader -> !hasLink(reader, Basin.id(source), type, key),
        true,
        false,
        book);
  }

  private static boolean hasLink(Transaction reader, String source, String type, String key) {
    return reader.linksFrom(source, type).anyMatch(link -> link.key().equals(key));
  }

  private static boolean hasContent(Transaction reader, String id, ByteString content) {
    return reader.get(id, true).filter(entity -> entity.content().equals(content)).isPresent();
  }
}
