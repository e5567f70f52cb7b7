package org.branchgraph.files.values;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The type that the branch holds under a prop's name. */
public enum Held {
  /** Nothing, or values of several types. */
  UNKNOWN,
  FLAGS,
  INTEGERS,
  DOUBLES,
  /** Text that consists of digits. */
  CODES,
  WORDS;

  /** Null for a value that says nothing of a cell's type. */
  public static @Nullable Held of(@Nullable Object value) {
    return switch (value) {
      case Boolean _ -> FLAGS;
      case Long _ -> INTEGERS;
      case Double _ -> DOUBLES;
      case String text -> Numerals.isNumeric(text) ? CODES : WORDS;
      case List<?> list when !list.isEmpty() -> of(list.getFirst());
      case null, default -> null;
    };
  }

  /** The same number, or numbers, as the type that is held, wherever that is exact. */
  public Object fit(Object value) {
    return switch (value) {
      case Long integer
          when this == DOUBLES && (long) (double) integer == integer && integer != Long.MAX_VALUE ->
          (double) integer;
      case Double real
          when this == INTEGERS
              && Math.abs(real) < Numerals.EXACT_IN_A_DOUBLE
              && real.equals((double) real.longValue()) ->
          real.longValue();
      case Long integer when this == CODES -> integer.toString();
      case List<?> list when isNumber() -> list.stream().map(this::fit).toList();
      default -> value;
    };
  }

  public Held and(Held other) {
    if ((isNumber() && other.isNumber()) || (isText() && other.isText())) {
      return compareTo(other) > 0 ? this : other;
    }
    return this == other ? this : UNKNOWN;
  }

  public boolean isNumber() {
    return this == INTEGERS || this == DOUBLES;
  }

  public boolean isText() {
    return this == CODES || this == WORDS;
  }
}
