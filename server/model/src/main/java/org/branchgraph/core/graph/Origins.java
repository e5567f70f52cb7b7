package org.branchgraph.core.graph;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.branchgraph.api.LinkOrigin;
import org.branchgraph.core.net.Protos;
import org.jspecify.annotations.Nullable;

/**
 * The tables that list a link, which its value holds after the props. They travel with the record,
 * but are no part of the graph that a digest or a diff compares. A link that no import wrote has
 * none, and its value not a byte for them.
 */
public final class Origins {
  private static final Comparator<LinkOrigin> ORDER =
      Comparator.comparing(LinkOrigin::getTable).thenComparing(LinkOrigin::getRow);

  private Origins() {}

  public static List<LinkOrigin> of(ByteString value) {
    int start = start(value);
    return start == value.size()
        ? List.of()
        : Protos.parse(LinkProps.parser(), value.substring(start)).getOriginsList();
  }

  /** The value with these origins in place of its own, in the one form that can be compared. */
  public static ByteString with(ByteString value, Collection<LinkOrigin> origins) {
    ByteString props = value.substring(0, start(value));
    if (origins.isEmpty()) {
      return props;
    }
    List<LinkOrigin> tidy =
        origins.stream()
            .map(
                each ->
                    LinkOrigin.newBuilder().setTable(each.getTable()).setRow(each.getRow()).build())
            .distinct()
            .sorted(ORDER)
            .toList();
    return ByteString.copyFrom(
        props
            .concat(LinkProps.newBuilder().addAllOrigins(tidy).build().toByteString())
            .toByteArray());
  }

  public static @Nullable ByteString without(@Nullable ByteString value) {
    return value == null ? null : with(value, List.of());
  }

  /**
   * The origins of a link that both sides of a merge have: those that either has added, and those
   * that neither has removed. If a user made or rewrote it on one side, no table may take it for
   * its own, so it has none.
   */
  public static Set<LinkOrigin> merged(
      @Nullable ByteString base, ByteString ours, ByteString theirs) {
    Set<LinkOrigin> before = base == null ? Set.of() : Set.copyOf(of(base));
    Set<LinkOrigin> some = Set.copyOf(of(ours));
    Set<LinkOrigin> others = Set.copyOf(of(theirs));
    if ((some.isEmpty() || others.isEmpty()) && (base == null || !before.isEmpty())) {
      return Set.of();
    }
    return Sets.union(
        Sets.intersection(some, others), Sets.difference(Sets.union(some, others), before));
  }

  /**
   * Whether a merge takes the link for unchanged, if the other side has removed it. So it does if
   * only its origins have changed, unless one more table lists it. A link's first origins only say
   * whose it has been all along.
   */
  public static boolean yieldsToRemoval(ByteString base, ByteString now) {
    List<LinkOrigin> before = of(base);
    return with(base, of(now)).equals(now) && (before.isEmpty() || before.containsAll(of(now)));
  }

  /** Where the props end. */
  private static int start(ByteString value) {
    if (value.isEmpty()) {
      return 0;
    }
    Slice bytes = Slice.of(value);
    int field = bytes.from;
    while (field < bytes.from + bytes.size()
        && Encoder.number(bytes.array, field) == LinkProps.PROPS_FIELD_NUMBER) {
      field = Encoder.end(bytes.array, field);
    }
    return field - bytes.from;
  }
}
