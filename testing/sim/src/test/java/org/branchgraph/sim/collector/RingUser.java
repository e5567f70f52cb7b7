package org.branchgraph.sim.collector;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.collector.Scene.entities;
import static org.branchgraph.sim.collector.Scene.present;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;

/** Owns some rings of three entities, and knows which of them must exist. */
final class RingUser {
  private final Scene scene;
  private final List<String> rings;
  private final String name;

  /** Certainly linked from the root. */
  private final Set<String> linked = new TreeSet<>();

  /** The last commit's fate is not known. */
  private final Set<String> doubtful = new TreeSet<>();

  private SimBranch branch;
  private int forks;
  private int commits;

  RingUser(Scene scene, int number, int ringCount) {
    this.scene = scene;
    name = "user" + number;
    rings = IntStream.range(0, ringCount).mapToObj(i -> name + "/" + i + "/").toList();
    branch = scene.cluster.client().branch(scene.main);
  }

  SimBranch branch() {
    return branch;
  }

  List<String> ids() {
    return rings.stream().flatMap(ring -> members(ring).stream()).toList();
  }

  int commits() {
    return commits;
  }

  void act() {
    if (doubtful.isEmpty() && scene.world.chance(0.01)) {
      SimBranch parent = branch;
      branch = parent.fork(name + "-" + ++forks);
      if (!parent.name().equals("main")) {
        scene.client.deleteBranch(parent.name());
      }
      return;
    }
    String ring = scene.world.pick(rings);
    if (!doubtful.contains(ring)) {
      SimTransaction tx = branch.strong();
      try {
        edit(tx, ring);
      } finally {
        ClientError.codeOf(tx::rollback);
      }
    }
  }

  private void edit(SimTransaction tx, String ring) {
    boolean exists = tx.get(scene.world.pick(members(ring))) != null;
    assertThat(exists || !linked.contains(ring)).as("linked ring %s exists", ring).isTrue();
    scene.world.sleep(scene.world.chance(0.1) ? scene.world.random().nextLong(1500) : 0);
    for (String id : members(ring)) {
      assertThat(tx.linksTo(id).stream().anyMatch(link -> link.getSource().startsWith(ring)))
          .as("%s has a link from its ring", id)
          .isEqualTo(exists);
    }
    boolean link = !linked.contains(ring);
    if (!link) {
      tx.unlink("root", "to", ring + 0);
    } else if (exists && scene.world.chance(0.5)) {
      return;
    } else {
      if (!exists) {
        members(ring).forEach(id -> tx.create(id, "T", Map.of()));
        IntStream.range(0, 3).forEach(i -> tx.link(ring + i, "to", ring + (i + 1) % 3));
      }
      tx.link("root", "to", ring + 0);
    }
    commit(tx, ring, link);
  }

  private void commit(SimTransaction tx, String ring, boolean link) {
    ErrorCode error = ClientError.codeOf(tx::commit);
    assertThat(error).as("what was read of %s is held", ring).isNotEqualTo(ErrorCode.NOT_FOUND);
    if (error == ErrorCode.OUTCOME_UNKNOWN) {
      doubtful.add(ring);
    } else if (error == null) {
      commits++;
      linked.remove(ring);
      linked.addAll(link ? List.of(ring) : List.of());
    }
  }

  /** While there are forks, a ring may stay because another branch reaches it. */
  void verify(boolean garbageIsGone) {
    List<String> left = entities(branch);
    for (String ring : rings) {
      long present = members(ring).stream().filter(left::contains).count();
      boolean known = !doubtful.contains(ring);
      if (known && linked.contains(ring)) {
        assertThat(present).as("members of linked %s", ring).isEqualTo(3);
      } else if (known && garbageIsGone) {
        assertThat(present).as("members of garbage %s", ring).isZero();
      } else {
        assertThat(present).as("members of %s", ring).isIn(0L, 3L);
      }
    }
  }

  private static List<String> members(String ring) {
    return List.of(ring + 0, ring + 1, ring + 2);
  }
}
