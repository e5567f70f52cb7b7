package org.branchgraph.core.shard.leader;

import static org.branchgraph.core.runtime.Failure.Kind.LOCKED;

import com.google.common.collect.ImmutableMap;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.Condition;
import org.branchgraph.api.Value;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Values;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.shard.CommitRequest;
import org.branchgraph.core.shard.PropOperation;
import org.branchgraph.core.shard.read.ReplicaRecords;
import org.branchgraph.core.shard.state.Locks;
import org.jspecify.annotations.Nullable;

/**
 * Works out one commit's conditions and adds on the leader, by the escrow method. Undecided
 * prepares may commit in any order or not at all, so a prop that they add to has a range of
 * possible values. A commit need not wait for them if, all over that range, its conditions give the
 * same answer and theirs still hold. Their sums are worked out when they are decided, in the order
 * of their stamps.
 */
final class Escrow {
  /** Below this, no order of the adds overflows. */
  private static final double MAGNITUDE_MAX = 0x1p62;

  private static final double EXACT_INTEGER_MAX = 0x1p53;

  /**
   * A commit is acknowledged before it is decided, and a decision costs more the more rivals it
   * has. Unbounded, clients would add faster than their sums are logged, and hold up every reader.
   */
  private static final int RIVALS_MAX = 256;

  /** An undecided prepare, and what it does with the prop in question. */
  private record Rival(Locks.Hold hold, PropOperation operation) {}

  private final Locks locks;
  private final CommitRequest request;
  private final PropValues values;

  /** It is good until the next await. */
  Escrow(ReplicaRecords records, Locks locks, CommitRequest request) {
    this.request = request;
    this.locks = locks;
    values = new PropValues(records, locks, request.getLayer());
  }

  /** A prepare that must be decided before this commit can be judged, if there is one. */
  Locks.@Nullable Hold obstacle() {
    for (PropOperation operation : request.getOperationsList()) {
      List<Rival> rivals = rivals(operation);
      if (rivals.size() >= RIVALS_MAX) {
        throw LOCKED.because("many transactions are adding to the same prop");
      } else if (!rivals.isEmpty() && !isIndependent(operation, rivals)) {
        return rivals.getFirst().hold();
      }
    }
    return null;
  }

  /** Throws unless every condition holds. */
  void checkConditions() {
    for (PropOperation operation : request.getOperationsList()) {
      if (operation.getConditionsCount() > 0) {
        Value value = values.of(operation);
        for (Condition condition : operation.getConditionsList()) {
          if (!Values.satisfies(value, condition)) {
            throw Values.unsatisfied(value, condition);
          }
        }
      }
    }
  }

  /**
   * The last undecided prepare that adds to the same prop as this commit, and may come below the
   * stamp. If all waited for the first instead, each decision would wake them all.
   */
  Locks.@Nullable Hold addingBefore(long stamp) {
    Locks.Hold last = null;
    for (PropOperation operation : request.getOperationsList()) {
      for (Rival rival : adds(operation) ? rivals(operation) : List.<Rival>of()) {
        long earliest = rival.hold().earliest();
        if (earliest < stamp
            && (last == null || earliest > last.earliest())
            && adds(rival.operation())) {
          last = rival.hold();
        }
      }
    }
    return last;
  }

  /** The records that its adds write, by key, if it comes next. Throws if an add cannot be made. */
  Map<ByteString, Version> sums() {
    ImmutableMap.Builder<ByteString, Version> sums = ImmutableMap.builder();
    for (PropOperation operation : request.getOperationsList()) {
      if (adds(operation)) {
        ByteString key = operation.getKey();
        String id = Keys.entity(key);
        String prop = Keys.rest(key).getFirst();
        Value value = values.of(operation);
        for (Value amount : operation.getAmountsList()) {
          value = Values.sum(id, prop, value, amount);
        }
        sums.put(key, Records.of(key, value));
      }
    }
    return sums.buildOrThrow();
  }

  private List<Rival> rivals(PropOperation operation) {
    List<Rival> rivals = new ArrayList<>(0);
    for (Locks.Hold hold : locks.at(Keys.position(request.getLayer(), operation.getKey()))) {
      PropOperation theirs =
          hold.guardsReads() ? hold.readWriteSet.operationOn(operation.getKey()) : null;
      if (theirs != null) {
        rivals.add(new Rival(hold, theirs));
      }
    }
    return rivals;
  }

  private boolean isIndependent(PropOperation operation, List<Rival> rivals) {
    Value value = values.of(operation);
    Range range = Range.of(value);
    for (Rival rival : rivals) {
      range = range.with(rival.operation(), 1);
    }
    for (Condition condition :
        range.adds() > 0 ? operation.getConditionsList() : List.<Condition>of()) {
      if (!Values.isNumber(value) || !range.alwaysSatisfies(condition)) {
        return Values.isNumber(value) && range.alwaysFails(condition);
      }
    }
    Range widened = range.with(operation, 1);
    return !adds(operation)
        || (widened.magnitude() < MAGNITUDE_MAX
            && rivals.stream()
                .allMatch(
                    rival ->
                        widened.with(rival.operation(), -1).alwaysSatisfies(rival.operation())));
  }

  private static boolean adds(PropOperation operation) {
    return operation.getAmountsCount() > 0;
  }

  /**
   * Holds all that a prop can be after any of some operations, in any order.
   *
   * @param magnitude no sum on the way is further from 0
   * @param whole all the numbers are integers
   */
  private record Range(double low, double high, double magnitude, int adds, boolean whole) {
    static Range of(Value value) {
      double number = Values.asReal(value);
      return new Range(number, number, Math.abs(number), 0, !value.hasReal());
    }

    /** With a sign of -1, takes out an operation that was put in. */
    Range with(PropOperation operation, int sign) {
      double change = 0;
      double size = magnitude;
      boolean integers = whole;
      for (Value amount : operation.getAmountsList()) {
        change += Values.asReal(amount);
        size += Math.abs(Values.asReal(amount));
        integers &= amount.hasInteger();
      }
      return new Range(
          low + sign * Math.min(change, 0),
          high + sign * Math.max(change, 0),
          size,
          adds + operation.getAmountsCount(),
          integers);
    }

    boolean alwaysSatisfies(PropOperation operation) {
      return operation.getConditionsList().stream().allMatch(this::alwaysSatisfies);
    }

    boolean alwaysSatisfies(Condition condition) {
      return Values.satisfies(Values.real(low - rounding()), condition)
          && Values.satisfies(Values.real(high + rounding()), condition);
    }

    boolean alwaysFails(Condition condition) {
      return (condition.hasAtLeast() && high + rounding() < Values.asReal(condition.getAtLeast()))
          || (condition.hasAtMost() && low - rounding() > Values.asReal(condition.getAtMost()));
    }

    /** Each add may be rounded in the real sum, and again here. */
    private double rounding() {
      return whole && magnitude < EXACT_INTEGER_MAX ? 0 : 4.0 * (adds + 1) * Math.ulp(magnitude);
    }
  }
}
