package org.branchgraph.core.query.function;

import static org.branchgraph.core.query.value.Null.NULL;

import com.google.common.collect.Sets;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.branchgraph.core.query.value.Kind;
import org.branchgraph.core.query.value.Type;

/**
 * What a function takes and gives.
 *
 * @param parameters the last also stands for any further ones
 */
public record Signature(String name, Type result, List<Set<Kind>> parameters, int least, int most) {
  public static final Set<Kind> ANY = EnumSet.allOf(Kind.class);
  public static final Set<Kind> BOOLEAN = EnumSet.of(Kind.BOOLEAN);
  public static final Set<Kind> INTEGER = EnumSet.of(Kind.INTEGER);
  public static final Set<Kind> NUMBER = EnumSet.of(Kind.INTEGER, Kind.FLOAT);
  public static final Set<Kind> STRING = EnumSet.of(Kind.STRING);
  public static final Set<Kind> LIST = EnumSet.of(Kind.LIST);
  public static final Set<Kind> NODE = EnumSet.of(Kind.NODE);
  public static final Set<Kind> RELATIONSHIP = EnumSet.of(Kind.RELATIONSHIP);
  public static final Set<Kind> PATH = EnumSet.of(Kind.PATH);
  public static final Set<Kind> ELEMENT = EnumSet.of(Kind.NODE, Kind.RELATIONSHIP);
  public static final Set<Kind> DELETABLE = EnumSet.of(Kind.NODE, Kind.RELATIONSHIP, Kind.PATH);
  public static final Set<Kind> WITH_PROPS = EnumSet.of(Kind.MAP, Kind.NODE, Kind.RELATIONSHIP);

  public static final Set<Kind> TEMPORAL = EnumSet.copyOf(Sets.filter(ANY, Kind::isTemporal));

  /** What a dot may follow. */
  public static final Set<Kind> WITH_PARTS =
      either(Sets.union(WITH_PROPS, TEMPORAL), Kind.DURATION);

  static Set<Kind> either(Set<Kind> some, Kind... others) {
    return EnumSet.copyOf(Sets.union(some, Set.of(others)));
  }

  public Set<Kind> parameter(int index) {
    return parameters.get(Math.min(index, parameters.size() - 1));
  }

  /** For messages. */
  public String title() {
    return "'" + name + "'";
  }

  /** Refuses an argument of the wrong kind. Null passes. */
  public void require(int index, Object argument) {
    if (argument != NULL && !parameter(index).contains(Kind.of(argument))) {
      throw Kind.of(argument).refusedBy(title(), parameter(index));
    }
  }

  /** As {@link #require(int, Object)}, for what clauses and other expressions take. */
  public static Object require(Set<Kind> wanted, String subject, Object value) {
    if (value != NULL && !wanted.contains(Kind.of(value))) {
      throw Kind.of(value).refusedBy(subject, wanted);
    }
    return value;
  }
}
