package org.branchgraph.core.merge.route;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.LinkOrigin;
import org.branchgraph.core.graph.Origins;
import org.branchgraph.core.merge.sides.Bases;
import org.jspecify.annotations.Nullable;

/**
 * One table's reason for a link to exist. A route is made of claims, not of links, so that tables
 * which share a link are merged each by itself. The link lasts as long as any claim does.
 *
 * @param link its outgoing key
 */
public record LinkClaim(ByteString link, LinkOrigin origin) {
  /** Stands for whoever made a link that stores no table. */
  static final LinkOrigin UNKNOWN = LinkOrigin.getDefaultInstance();

  /** None if the link is absent. */
  public static List<LinkClaim> on(ByteString link, @Nullable ByteString value) {
    if (value == null) {
      return List.of();
    }
    List<LinkOrigin> origins = value.equals(Bases.UNCLEAR_BYTES) ? List.of() : Origins.of(value);
    return (origins.isEmpty() ? List.of(UNKNOWN) : origins)
        .stream().map(origin -> new LinkClaim(link, origin)).toList();
  }

  static List<LinkClaim> on(Map<ByteString, ByteString> links) {
    return links.entrySet().stream()
        .flatMap(link -> on(link.getKey(), link.getValue()).stream())
        .toList();
  }

  /** Those that the link has with one value, and not with the other. */
  static List<LinkClaim> lost(ByteString link, @Nullable ByteString from, @Nullable ByteString to) {
    return on(link, from).stream().filter(claim -> !claim.holdsWith(to)).toList();
  }

  static List<LinkClaim> lost(Map<ByteString, ByteString> from, Map<ByteString, ByteString> to) {
    return on(from).stream().filter(claim -> !claim.holdsIn(to)).toList();
  }

  boolean hasTable() {
    return !origin.equals(UNKNOWN);
  }

  /** Whether it is that of a reach between junctions, which is neither end of its link. */
  boolean hasRow() {
    return !origin.getRow().isEmpty();
  }

  boolean holdsIn(Map<ByteString, ByteString> links) {
    return holdsWith(links.get(link));
  }

  /** A link that has lost all its origins, or gained its first, has not moved. */
  boolean holdsWith(@Nullable ByteString value) {
    return on(link, value).stream()
        .anyMatch(other -> other.equals(this) || !other.hasTable() || !hasTable());
  }
}
