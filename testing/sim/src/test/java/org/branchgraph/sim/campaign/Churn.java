package org.branchgraph.sim.campaign;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.api.ErrorCode.ALREADY_EXISTS;
import static org.branchgraph.api.ErrorCode.NOT_FOUND;
import static org.branchgraph.api.ErrorCode.STILL_LINKED;

import java.util.List;
import java.util.Map;
import org.branchgraph.api.Edit;
import org.branchgraph.api.Entity;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.Edits;
import org.branchgraph.sim.model.Dice;
import org.branchgraph.sim.model.Graph;
import org.branchgraph.sim.model.Query;

/**
 * Every kind of edit and read, at both levels, on a few ids that are created and deleted all the
 * time. Each hangs from a hub while it exists, so the collector must leave them alone.
 */
final class Churn implements Workload {
  private static final String HUB = "churn";
  private static final List<String> IDS =
      List.of("churn/a", "churn/b", "churn/c", "churn/d", "churn/e");

  @Override
  public void setUp(Edits tx) {
    tx.create(HUB, "Hub", Map.of());
    tx.link("root", "holds", HUB);
  }

  @Override
  public void step(User user) {
    Dice dice = new Dice(user.world(), IDS);
    Graph guess = guess(user);
    Recorded tx = user.either();
    try {
      for (int i = user.world().random().nextInt(3); i > 0; i--) {
        tx.read(dice.query());
        user.hesitate();
      }
      for (int i = user.world().random().nextInt(6); i > 0; i--) {
        tryEdit(tx, guess, dice.edit(guess));
        if (tx.level == Recorded.Level.STRONG && user.world().chance(0.2)) {
          tx.read(dice.query());
        }
      }
      tx.commit();
    } catch (ClientError error) {
      requireRefusal(error);
    }
  }

  /** A scenario's step: it reads some entities with their links, or commits without reading. */
  static void shortStep(User user) {
    Dice dice = new Dice(user.world(), IDS);
    Recorded reader = user.weak();
    Graph guess = reader.read(Query.linked(IDS)).copy();
    if (user.world().chance(0.3)) {
      user.hesitate();
      reader.read(Query.linked(List.of(HUB, dice.id())));
    }
    reader.commit();
    Recorded tx = user.world().chance(0.8) ? user.weak() : user.strong();
    for (int i = user.world().random().nextInt(1, 4); i > 0; i--) {
      tryEdit(tx, guess, dice.edit(guess));
    }
    try {
      tx.commit();
    } catch (ClientError error) {
      requireRefusal(error);
    }
  }

  private static void requireRefusal(ClientError error) {
    if (!List.of(NOT_FOUND, ALREADY_EXISTS, STILL_LINKED).contains(error.code())) {
      throw error;
    }
  }

  @Override
  public void check(Graph snapshot) {
    assertThat(snapshot.dangling()).as("dangling links").isEmpty();
  }

  /** Read in a transaction of its own, so that the edits are plausible and yet may be stale. */
  private static Graph guess(User user) {
    Recorded tx = user.weak();
    Graph graph = tx.read(Query.these(IDS)).copy();
    tx.commit();
    return graph;
  }

  private static void tryEdit(Recorded tx, Graph guess, Edit edit) {

    Edits both =
        made -> {
          guess.apply(made);
          tx.edit(made);
        };

    if (guess.copy().apply(edit) != null) {
      return;
    }
    if (edit.hasDelete()) {
      both.unlink(HUB, "holds", edit.getDelete());
    }
    both.edit(edit);
    if (edit.hasCreate() || edit.hasPut()) {
      Entity made = edit.hasPut() ? edit.getPut() : edit.getCreate();
      both.link(HUB, "holds", made.getId());
    }
  }
}
