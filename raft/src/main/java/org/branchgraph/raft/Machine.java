package org.branchgraph.raft;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.branchgraph.core.log.StateMachine;
import org.branchgraph.core.runtime.Lane;

/** A state machine as other threads reach it: by way of its lane, in order, until it is let go. */
final class Machine {
  private final Lane lane;
  private final StateMachine machine;
  private final Set<CompletableFuture<?>> questions = ConcurrentHashMap.newKeySet();
  private volatile boolean released;

  Machine(Lane lane, StateMachine machine) {
    this.lane = lane;
    this.machine = machine;
  }

  void tell(Consumer<StateMachine> call) {
    if (!released) {
      lane.execute(
          () -> {
            if (!released) {
              call.accept(machine);
            }
          });
    }
  }

  /** The answer is cancelled if the machine is released first. */
  <T> CompletableFuture<T> ask(Function<StateMachine, T> question) {
    CompletableFuture<T> answer = new CompletableFuture<>();
    questions.add(answer);
    answer.whenComplete((result, error) -> questions.remove(answer));
    tell(target -> answer.complete(question.apply(target)));
    if (released) {
      answer.cancel(false);
    }
    return answer;
  }

  boolean released() {
    return released;
  }

  void release() {
    released = true;
    questions.forEach(answer -> answer.cancel(false));
  }
}
