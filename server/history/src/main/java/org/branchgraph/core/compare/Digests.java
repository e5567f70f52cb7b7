package org.branchgraph.core.compare;

import com.google.protobuf.ByteString;
import org.branchgraph.api.DigestPage;
import org.branchgraph.api.EntityChange;
import org.branchgraph.api.EntityState;
import org.branchgraph.core.graph.Keys;

/** A graph's digest is the sum of the hashes of its entities, as users see them, and its links. */
final class Digests {
  private Digests() {}

  static DigestPage.Builder of(Difference.Slice slice) {
    Sum sum = Sum.ZERO;
    long entities = 0;
    long links = 0;
    for (EntityChange entity : slice.entities()) {
      RecordChange change =
          new RecordChange(
              Keys.header(entity.getId()),
              entity.hasBefore() ? hashed(entity.getBefore()) : null,
              entity.hasAfter() ? hashed(entity.getAfter()) : null);
      sum = sum.plus(Sum.of(change));
      entities += growth(change);
    }
    for (RecordChange link : slice.visibleLinks()) {
      sum = sum.plus(Sum.of(link));
      links += growth(link);
    }
    return DigestPage.newBuilder()
        .setHigh(sum.high())
        .setLow(sum.low())
        .setEntities(entities)
        .setLinks(links);
  }

  /** Being kept says how long an entity stays, and nothing about the graph. */
  private static ByteString hashed(EntityState state) {
    return Nans.canonical(state.getKept() ? state.toBuilder().clearKept().build() : state)
        .toByteString();
  }

  private static int growth(RecordChange change) {
    return (change.after() == null ? 0 : 1) - (change.before() == null ? 0 : 1);
  }
}
