package org.branchgraph.bench;

import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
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
   * @param ifUnsampled to be run once the edit is acknowledged, unless it will be read back
   */
  record Trace(
      String description,
      Predicate<Transaction> shows,
      boolean lasts,
      boolean isUnique,
      Runnable ifUnsampled) {
    Trace(String description, Predicate<Transaction> shows, boolean lasts, boolean isUnique) {
      this(description, shows, lasts, isUnique, () -> {});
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

  /** Adds one commit's edits, and returns the trace of the last, which no other overwrites. */
  Trace addTo(Transaction tx, Scenario scenario) {
    for (int i = 1; i < workload.weakEdit().editsPerCommit(); i++) {
      addOne(tx, scenario);
    }
    return addOne(tx, scenario);
  }

  private Trace addOne(Transaction tx, Scenario scenario) {
    return switch (draws.weighted(weights)) {
      case 0 -> setProps(tx);
      case 1 -> addLink(tx, scenario);
      case 2 -> removeLink(tx, scenario);
      case 3 -> createEntity(tx);
      default -> replaceContent(tx);
    };
  }

  private Trace setProps(Transaction tx) {
    String id = Basin.id(draws.entity());
    String[] names = basin.measures();
    int first = random.nextInt(names.length);
    int second = (first + random.nextInt(1, names.length)) % names.length;
    Map<String, Object> props =
        Map.of(names[first], random.nextLong(1L << 31), names[second], random.nextLong(1L << 31));
    tx.set(id, props);
    return new Trace(
        "a change of props",
        reader ->
            reader
                .get(id)
                .filter(e -> e.props().entrySet().containsAll(props.entrySet()))
                .isPresent(),
        false,
        true);
  }

  private Trace addLink(Transaction tx, Scenario scenario) {
    String source = Basin.id(draws.entity());
    String target =
        Basin.id(draws.chance(workload.graph().hubLinkShare()) ? draws.hub() : draws.entity());
    String key = tx.link(source, ADDED_LINK, target);
    return new Trace(
        "a new link",
        reader -> hasLink(reader, source, ADDED_LINK, key),
        true,
        true,
        () -> scenario.offerSpareLink(new Scenario.AddedLink(source, target, key)));
  }

  /** Removes a cross link or an added one, never the tree's, so nothing becomes unreachable. */
  private Trace removeLink(Transaction tx, Scenario scenario) {
    Trace removed = removeCrossLink(tx, scenario, draws::entity, DRAWS_FOR_A_LINK);
    if (removed != null) {
      return removed;
    }
    Scenario.AddedLink spare = scenario.takeSpareLink();
    if (spare != null) {
      return unlink(tx, spare.source(), ADDED_LINK, spare.target(), spare.key());
    }
    removed = removeCrossLink(tx, scenario, draws::anyEntity, DRAWS_FOR_A_LINK * team.size());
    return removed != null ? removed : addLink(tx, scenario);
  }

  private @Nullable Trace removeCrossLink(
      Transaction tx, Scenario scenario, IntSupplier entities, int tries) {
    for (int i = 0; i < tries; i++) {
      int entity = entities.getAsInt();
      int[] targets = basin.crossLinks(entity);
      for (int key = 0; key < targets.length; key++) {
        if (team.owns((long) entity + key) && scenario.claimLink(entity, key)) {
          String target = Basin.id(targets[key]);
          return unlink(tx, Basin.id(entity), Basin.CROSS_LINK, target, Integer.toString(key));
        }
      }
    }
    return null;
  }

  private Trace createEntity(Transaction tx) {
    String source = Basin.id(draws.entity());
    // Not from the seed: a second run on the same cluster must not meet the first one's ids.
    String id = "n" + Long.toHexString(ThreadLocalRandom.current().nextLong());
    ByteString content = Basin.content(workload.weakEdit().newContentBytes(), random);
    tx.create(id, Basin.ENTITY_TYPE, basin.props(random), content);
    tx.link(source, ADDED_LINK, id, "0", Map.of());
    return new Trace(
        "a new entity",
        reader -> hasContent(reader, id, content) && reader.linksTo(id).count() == 1,
        true,
        true);
  }

  private Trace replaceContent(Transaction tx) {
    String id = Basin.id(draws.entity());
    ByteString content = Basin.content(workload.graph().contentBytes(), random);
    tx.setContent(id, content);
    return new Trace(
        "new content", reader -> hasContent(reader, id, content), false, content.size() >= 16);
  }

  private static Trace unlink(
      Transaction tx, String source, String type, String target, String key) {
    tx.unlink(source, type, target, key);
    return new Trace(
        "a link's removal", reader -> !hasLink(reader, source, type, key), true, false);
  }

  private static boolean hasLink(Transaction reader, String source, String type, String key) {
    return reader.linksFrom(source, type).anyMatch(link -> link.key().equals(key));
  }

  private static boolean hasContent(Transaction reader, String id, ByteString content) {
    return reader.get(id, true).filter(entity -> entity.content().equals(content)).isPresent();
  }
}
