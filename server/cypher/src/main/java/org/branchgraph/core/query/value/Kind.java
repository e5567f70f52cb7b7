package org.branchgraph.core.query.value;

import com.google.protobuf.ByteString;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetTime;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.branchgraph.core.query.error.QueryError;

/** The kinds of value, in the order in which {@code ORDER BY} sorts them. Numbers sort together. */
public enum Kind {
  MAP("a map"),
  NODE("a node"),
  RELATIONSHIP("a relationship"),
  LIST("a list"),
  PATH("a path"),
  BYTES("bytes"),
  DATETIME("a datetime"),
  LOCAL_DATETIME("a local datetime"),
  DATE("a date"),
  TIME("a time"),
  LOCAL_TIME("a local time"),
  DURATION("a duration"),
  STRING("a string"),
  BOOLEAN("a boolean"),
  INTEGER("an integer"),
  FLOAT("a float"),
  NULL("null");

  private final String noun;

  Kind(String noun) {
    this.noun = noun;
  }

  public static Kind of(Object value) {
    return switch (value) {
      case Long _ -> INTEGER;
      case Double _ -> FLOAT;
      case String _ -> STRING;
      case Boolean _ -> BOOLEAN;
      case Null _ -> NULL;
      case NodeValue _ -> NODE;
      case Relationship _ -> RELATIONSHIP;
      case Path _ -> PATH;
      case ByteString _ -> BYTES;
      case List<?> _ -> LIST;
      case Map<?, ?> _ -> MAP;
      case ZonedDateTime _ -> DATETIME;
      case LocalDateTime _ -> LOCAL_DATETIME;
      case LocalDate _ -> DATE;
      case OffsetTime _ -> TIME;
      case LocalTime _ -> LOCAL_TIME;
      case CalendarDuration _ -> DURATION;
      default -> throw new IllegalArgumentException("no value: " + value.getClass());
    };
  }

  /** Whether it is a date or a time. A duration is neither. */
  public boolean isTemporal() {
    return compareTo(DATETIME) >= 0 && compareTo(LOCAL_TIME) <= 0;
  }

  /** Whether props, parameters and results hold it as text. */
  public boolean isOfTime() {
    return this == DURATION || isTemporal();
  }

  /** The error for comparing it with text, which would drop every row in silence. */
  public QueryError comparedWithText() {
    return new QueryError(
        noun
            + " cannot be compared with text, which is what props and parameters hold; convert one side with date() or its kin, or with toString()");
  }

  public String noun() {
    return noun;
  }

  /** The error for a value of this kind, where the subject takes only others. */
  public QueryError refusedBy(String subject, Set<Kind> wanted) {
    String nouns =
        wanted.stream()
            .sorted()
            .map(kind -> kind.isTemporal() ? "a date or time" : kind.noun)
            .distinct()
            .collect(Collectors.joining(" or "));
    return new QueryError(subject + " takes " + nouns + ", but got " + noun);
  }
}
