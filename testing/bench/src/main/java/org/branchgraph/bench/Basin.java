package org.branchgraph.bench;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.branchgraph.client.Entity;

/**
 * The generated graph. Any entity is computed from the seed and its number, so none is kept.
 *
 * <p>The numbers run through three parts:
 *
 * <ol>
 *   <li>The stem, a chain of {@code depth} entities from {@code root}.
 *   <li>Tributaries, small binary trees that hang off the stem. Each can be created and attached in
 *       one commit, independently of the others.
 *   <li>Garbage, in short chains and cycles that nothing else links to.
 * </ol>
 *
 * <p>The first numbers are the hubs. Cross links never lead down the stem, so they leave the graph
 * as deep as its tree.
 */
public final class Basin {
  static final int ROOT = -1;
  static final String ENTITY_TYPE = "Reach";
  static final String TREE_LINK = "feeds";
  static final String CROSS_LINK = "near";

  /** The prop that only strong transactions change. */
  static final String AMOUNT = "amount";

  static final long FIRST_AMOUNT = 1_000;
  static final int GARBAGE_GROUP = 8;

  private static final int TRIBUTARY_HEIGHT_MAX = 6;
  private static final double SELF_LOOP_SHARE = 0.03;
  private static final double PARALLEL_SHARE = 0.1;

  private final Workload.Graph graph;
  private final long seed;
  private final int live;
  private final int tributarySize;

  /** How many places tributaries hang off: {@code root} and the first entities of the stem. */
  private final int mouths;

  private final String[] measures;

  Basin(Workload.Graph graph, long seed) {
    this.graph = graph;
    this.seed = new SplittableRandom(seed).nextLong();
    this.live = graph.live();
    int height = Math.min(TRIBUTARY_HEIGHT_MAX, graph.depth());
    this.tributarySize = (1 << height) - 1;
    this.mouths = graph.depth() - height + 1;
    this.measures =
        IntStream.rangeClosed(1, Math.max(2, graph.propsPerEntity() - 1))
            .mapToObj(i -> "p" + i)
            .toArray(String[]::new);
  }

  public static String id(int entity) {
    return entity == ROOT ? "root" : "r" + entity;
  }

  /** The inverse of {@link #id}; {@link #ROOT} for any id that is not the basin's own. */
  static int number(String id) {
    Integer number = id.startsWith("r") ? Ints.tryParse(id.substring(1)) : null;
    return number == null ? ROOT : number;
  }

  boolean isLive(String id) {
    int number = number(id);
    return number != ROOT && number < live;
  }

  static long amountOf(Entity entity) {
    if (entity.props().get(AMOUNT) instanceof Long amount) {
      return amount;
    }
    throw new IllegalStateException(entity.id() + " has no amount");
  }

  int size() {
    return graph.entities();
  }

  /** Entities below this number are reachable. */
  int live() {
    return live;
  }

  int stemLength() {
    return graph.depth();
  }

  int tributarySize() {
    return tributarySize;
  }

  /** The names of the props that weak edits set. */
  String[] measures() {
    return measures;
  }

  /** The source of the tree link to a live entity. It has a lower number. */
  int parent(int entity) {
    if (entity < stemLength()) {
      return entity - 1;
    }
    int member = (entity - stemLength()) % tributarySize;
    return member == 0 ? mouth(entity) : entity - member + (member - 1) / 2;
  }

  /** The target of a garbage entity's link within its group, or -1 at the end of a chain. */
  int nextInGarbage(int entity) {
    int group = (entity - live) / GARBAGE_GROUP;
    int first = live + group * GARBAGE_GROUP;
    if (entity + 1 < Math.min(size(), first + GARBAGE_GROUP)) {
      return entity + 1;
    }
    return group % 2 == 0 ? first : -1;
  }

  /** The targets of the entity's other links, all live. A link's key is its index here. */
  int[] crossLinks(int entity) {
    SplittableRandom random = randomOf(entity, 0);
    double mean = graph.linksPerEntity() - 1;
    int[] targets = new int[(int) (2 * mean * random.nextDouble() + random.nextDouble())];
    double hubShare = graph.hubLinkShare() * graph.linksPerEntity() / mean;
    int previous = -1;
    for (int i = 0; i < targets.length; i++) {
      if (random.nextDouble() < hubShare) {
        targets[i] = random.nextInt(graph.hubs());
        continue;
      }
      double kind = random.nextDouble();
      if (kind < SELF_LOOP_SHARE && entity < live) {
        previous = entity;
      } else if (kind >= SELF_LOOP_SHARE + PARALLEL_SHARE || previous < 0) {
        previous = entity < live ? noDeeperThan(entity, random) : random.nextInt(live);
      }
      targets[i] = previous;
    }
    return targets;
  }

  Map<String, Object> props(int entity) {
    return props(randomOf(entity, 1));
  }

  Map<String, Object> props(SplittableRandom random) {
    Map<String, Object> props = HashMap.newHashMap(graph.propsPerEntity());
    props.put(AMOUNT, FIRST_AMOUNT);
    for (int i = 0; i < graph.propsPerEntity() - 1; i++) {
      props.put(measures[i], random.nextLong(1_000_000));
    }
    return props;
  }

  ByteString content(int entity) {
    return content(graph.contentBytes(), randomOf(entity, 2));
  }

  /** Between a tenth and nearly twice the mean size; half random bytes, half zeros. */
  static ByteString content(int meanBytes, SplittableRandom random) {
    int spread = (int) (meanBytes * 0.9);
    int size = meanBytes + random.nextInt(-spread, spread + 1);
    byte[] noise = new byte[(size + 1) / 2];
    random.nextBytes(noise);
    return UnsafeByteOperations.unsafeWrap(Arrays.copyOf(noise, size));
  }

  private int mouth(int entity) {
    return entity < stemLength() ? entity : (entity - stemLength()) / tributarySize % mouths - 1;
  }

  /** A random live entity that joins the stem no further from {@code root} than the source. */
  private int noDeeperThan(int source, SplittableRandom random) {
    int target = random.nextInt(live);
    if (mouth(target) <= mouth(source)) {
      return target;
    }
    int place = random.nextInt(ROOT, mouth(source) + 1);
    if (target < stemLength()) {
      return place == ROOT ? source : place;
    }
    return target - (mouth(target) - place) * tributarySize;
  }

  private SplittableRandom randomOf(int entity, int purpose) {
    return new SplittableRandom(seed + 3L * entity + purpose);
  }
}
