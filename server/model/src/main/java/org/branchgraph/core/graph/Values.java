package org.branchgraph.core.graph;

import static org.branchgraph.core.runtime.Failure.Kind.CONDITION_FAILED;
import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.branchgraph.api.Condition;
import org.branchgraph.api.Value;
import org.branchgraph.api.ValueList;
import org.branchgraph.core.runtime.Failure;

/** Adds and compares the values of props. Integers and doubles are both numbers. */
public final class Values {
  public static final Value MISSING = Value.getDefaultInstance();

  /** What a record takes beyond its key, if its value is a number. */
  public static final int NUMBER_BYTES_MAX = 16;

  /** No number, and equal to nothing, since no prop holds a list with a gap. */
  public static final Value OTHER =
      Value.newBuilder().setList(ValueList.newBuilder().addValues(MISSING)).build();

  /** Of two equal values, such as lists of 0 and of 0.0, one is at most so many times as long. */
  private static final int ENCODINGS_RATIO_MAX = 4;

  private static final int SHOWN_CHARS_MAX = 60;

  private Values() {}

  /** For an add or the conditions. A value too long to satisfy any is not worth decoding. */
  public static Value decodeFor(List<Condition> conditions, ByteString encoded) {
    long longest = NUMBER_BYTES_MAX;
    for (Condition condition : conditions) {
      longest = Math.max(longest, condition.getEqualTo().getSerializedSize());
    }
    try {
      return encoded.size() > ENCODINGS_RATIO_MAX * longest ? OTHER : Value.parseFrom(encoded);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static boolean isMissing(Value value) {
    return value.getKindCase() == Value.KindCase.KIND_NOT_SET && !PackedLists.isList(value);
  }

  public static boolean isNumber(Value value) {
    return value.hasInteger() || value.hasReal();
  }

  /** 0 for what is no number. */
  public static double asReal(Value value) {
    return value.hasReal() ? value.getReal() : (double) value.getInteger();
  }

  public static Value real(double number) {
    return Value.newBuilder().setReal(number).build();
  }

  /** A missing value counts as 0. The names are for errors. */
  public static Value sum(String id, String prop, Value value, Value amount) {
    if (!isNumber(value) && !isMissing(value)) {
      throw INVALID_ARGUMENT.because(
          subject(id, prop) + " is no number, so nothing can be added to it");
    } else if (value.hasReal() || amount.hasReal()) {
      double present = asReal(value);
      double added = asReal(amount);
      if (Double.isInfinite(present + added)
          && Double.isFinite(present)
          && Double.isFinite(added)) {
        throw INVALID_ARGUMENT.because(subject(id, prop) + " would not fit in a double");
      }
      return real(present + added);
    }
    try {
      return Value.newBuilder()
          .setInteger(Math.addExact(value.getInteger(), amount.getInteger()))
          .build();
    } catch (ArithmeticException overflow) {
      throw INVALID_ARGUMENT.because(subject(id, prop) + " would not fit in 64 bits");
    }
  }

  public static boolean satisfies(Value value, Condition condition) {
    return (!condition.hasAtLeast() || isAtMost(condition.getAtLeast(), value))
        && (!condition.hasAtMost() || isAtMost(value, condition.getAtMost()))
        && (!condition.hasEqualTo() || areEqual(value, condition.getEqualTo()));
  }

  /** Exact, although a double cannot hold every integer. False unless both are numbers, not NaN. */
  public static boolean isAtMost(Value low, Value high) {
    if (!isNumber(low) || !isNumber(high)) {
      return false;
    } else if (low.hasInteger() && high.hasInteger()) {
      return low.getInteger() <= high.getInteger();
    } else if (asReal(low) != asReal(high) || (low.hasReal() && high.hasReal())) {
      return asReal(low) <= asReal(high);
    }
    return exact(low).compareTo(exact(high)) <= 0;
  }

  private static BigDecimal exact(Value number) {
    return number.hasReal()
        ? new BigDecimal(number.getReal())
        : BigDecimal.valueOf(number.getInteger());
  }

  public static boolean areEqual(Value one, Value other) {
    if (one.hasList() && other.hasList()) {
      List<Value> items = one.getList().getValuesList();
      return items.size() == other.getList().getValuesCount()
          && IntStream.range(0, items.size())
              .allMatch(i -> areEqual(items.get(i), other.getList().getValues(i)));
    }
    return isNumber(one) ? isAtMost(one, other) && isAtMost(other, one) : one.equals(other);
  }

  /** Names the condition, which the value does not satisfy. */
  public static Failure unsatisfied(Value value, Condition condition) {
    List<String> terms = new ArrayList<>();
    if (condition.hasAtLeast()) {
      terms.add("at least " + show(condition.getAtLeast()));
    }
    if (condition.hasAtMost()) {
      terms.add("at most " + show(condition.getAtMost()));
    }
    if (condition.hasEqualTo()) {
      terms.add("equal to " + show(condition.getEqualTo()));
    }
    return CONDITION_FAILED.because(
        "%s must be %s, but it is %s"
            .formatted(
                subject(condition.getId(), condition.getProp()),
                String.join(" and ", terms),
                isNumber(value) || isMissing(value) ? show(value) : "not"));
  }

  static String subject(String id, String prop) {
    return "prop '" + prop + "' of '" + id + "'";
  }

  private static String show(Value value) {
    return switch (value.getKindCase()) {
      case FLAG -> String.valueOf(value.getFlag());
      case INTEGER -> String.valueOf(value.getInteger());
      case REAL -> String.valueOf(value.getReal());
      case TEXT -> "'" + Ascii.truncate(value.getText(), SHOWN_CHARS_MAX, "...") + "'";
      case DATA -> "the bytes given";
      case LIST -> "the list given";
      case KIND_NOT_SET -> "missing";
    };
  }
}
