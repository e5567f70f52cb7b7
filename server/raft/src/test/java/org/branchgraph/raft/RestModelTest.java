package org.branchgraph.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Searches all runs of a model of one group that joins a cohort, is deposed, and has one disk go
 * back. No successor may start below a ceiling that the former leader uses, then or later. Clocks
 * are arbitrary, and messages may be lost, late or repeated.
 */
class RestModelTest {
  private static final int NODES = 3;
  private static final int LEADER = 0;
  private static final int STAMP_MAX = 2;
  private static final int NONE = -1;

  enum Bug {
    NO_BUG,
    SUPPORT_OUTLIVES_A_VOTE,
    SUPPORT_NAMES_NO_VERSION,
    VOTES_CARRY_NO_CEILING,
    A_MAJORITY_SUPPORTS
  }

  /** What is kept for each node. */
  private enum Slot {
    CEILING,
    /** 1 while the group rests there. */
    SEATED,
    /** The ceiling that its vote carried. */
    VOTE,
    /** The highest ceiling that it has reported in a version with the group, and in any. */
    COVERING_SUPPORT,
    ANY_SUPPORT
  }

  private record State(List<Integer> slots, int used, int successorsStart, boolean diskWentBack) {
    int get(Slot slot, int node) {
      return slots.get(slot.ordinal() * NODES + node);
    }

    State with(Slot slot, int node, int value) {
      List<Integer> changed = new ArrayList<>(slots);
      changed.set(slot.ordinal() * NODES + node, value);
      return new State(changed, used, successorsStart, diskWentBack);
    }

    boolean hasVoted(int node) {
      return get(Slot.VOTE, node) != NONE;
    }
  }

  @Test
  void aSuccessorStartsAboveEveryCeilingOfARest() {
    assertThat(isSafe(Bug.NO_BUG)).isTrue();
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NO_BUG")
  void everyRuleIsNeeded(Bug bug) {
    assertThat(isSafe(bug)).isFalse();
  }

  private static boolean isSafe(Bug bug) {
    List<Integer> slots = new ArrayList<>();
    for (int i = 0; i < Slot.values().length * NODES; i++) {
      slots.add(i / NODES == Slot.VOTE.ordinal() ? NONE : 0);
    }
    Set<State> seen = new HashSet<>();
    Queue<State> open = new ArrayDeque<>(List.of(new State(slots, 0, NONE, false)));
    for (State state = open.poll(); state != null; state = open.poll()) {
      if (state.successorsStart() != NONE && state.successorsStart() < state.used()) {
        return false;
      }
      Consumer<State> visit =
          next -> {
            if (seen.add(next)) {
              open.add(next);
            }
          };
      for (int node = 0; node < NODES; node++) {
        steps(state, node, bug, visit);
      }
      use(state, bug, visit);
    }
    return true;
  }

  private static void steps(State state, int node, Bug bug, Consumer<State> visit) {
    int ceiling = state.get(Slot.CEILING, node);
    visit.accept(state.with(Slot.CEILING, node, Math.min(ceiling + 1, STAMP_MAX)));
    State awake = state.with(Slot.SEATED, node, 0);
    if (!state.diskWentBack()) {
      List<Integer> slots = awake.with(Slot.CEILING, node, 0).slots();
      visit.accept(new State(slots, state.used(), state.successorsStart(), true));
    }
    if (!state.hasVoted(node)) {
      visit.accept(state.with(Slot.SEATED, node, 1));
      State voter = bug == Bug.SUPPORT_OUTLIVES_A_VOTE ? state : awake;
      visit.accept(voter.with(Slot.VOTE, node, ceiling));
    }
    if (node != LEADER) {
      State reported = raised(state, Slot.ANY_SUPPORT, node, ceiling);
      boolean covers = state.get(Slot.SEATED, node) == 1;
      visit.accept(covers ? raised(reported, Slot.COVERING_SUPPORT, node, ceiling) : reported);
    }
    for (int voter = 0; voter < NODES && state.successorsStart() == NONE; voter++) {
      if (voter != node && state.hasVoted(node) && state.hasVoted(voter)) {
        int carried = bug == Bug.VOTES_CARRY_NO_CEILING ? 0 : state.get(Slot.VOTE, voter);
        int start = Math.max(ceiling, carried);
        visit.accept(new State(state.slots(), state.used(), start, state.diskWentBack()));
      }
    }
  }

  /** The leader may have heard any support that was ever sent, and the highest is the worst. */
  private static void use(State state, Bug bug, Consumer<State> visit) {
    if (state.get(Slot.SEATED, LEADER) == 1) {
      Slot heard = bug == Bug.SUPPORT_NAMES_NO_VERSION ? Slot.ANY_SUPPORT : Slot.COVERING_SUPPORT;
      int followers =
          bug == Bug.A_MAJORITY_SUPPORTS
              ? Math.max(state.get(heard, 1), state.get(heard, 2))
              : Math.min(state.get(heard, 1), state.get(heard, 2));
      int used = Math.max(state.used(), Math.min(state.get(Slot.CEILING, LEADER), followers));
      visit.accept(new State(state.slots(), used, state.successorsStart(), state.diskWentBack()));
    }
  }

  private static State raised(State state, Slot slot, int node, int value) {
    return state.with(slot, node, Math.max(state.get(slot, node), value));
  }
}
