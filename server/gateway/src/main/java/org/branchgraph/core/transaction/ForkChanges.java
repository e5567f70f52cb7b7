package org.branchgraph.core.transaction;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.branchgraph.api.Frame;
import org.branchgraph.api.Inheritance;
import org.branchgraph.api.ReadFrame;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.BranchRef;
import org.branchgraph.core.catalog.CatalogScalar;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.graph.Condemned;
import org.branchgraph.core.graph.FrameWriter;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.PageWriter;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Stamps;
import org.jspecify.annotations.Nullable;

/**
 * What one page of a fork's own layer changes in a frame that the fork has inherited.
 *
 * @param dropped the rows that no longer hold, if they were inherited at all
 * @param entities in a frame of entities, the header keys of those rows, which must be read anew
 * @param links in a frame of links, the records of the rows to add
 */
public record ForkChanges(Frame dropped, List<ByteString> entities, Page links) {
  /** Null unless the transaction reads a fork, as that is stored. */
  static @Nullable Inheritance inheritance(
      Transaction transaction, Clock clock, long uptimeMillis) {
    Branch fork = transaction.branch();
    CatalogView catalog = transaction.layers().catalog().view();
    Branch parent = fork.getParent() == 0 ? null : catalog.branch(fork.getParent());
    boolean beforeFork = transaction.snapshot() != 0 && transaction.snapshot() < fork.getForkedAt();
    if (parent == null || fork.getMirror() || beforeFork || !transaction.isPlain()) {
      return null;
    }
    long now = clock.now();
    return Inheritance.newBuilder()
        .setParent(parent.getId())
        .setGeneration(BranchRef.of(parent).generation())
        .setStamp(fork.getForkedAt())
        .setRevivals(CatalogScalar.REVIVALS.in(catalog))
        .setNow(now)
        .setTrustedFrom(now - uptimeMillis * Stamps.MILLISECOND)
        .build();
  }

  /**
   * Empty if the collector has flagged an entity: only a read of the whole rescues what it shows.
   */
  public static Optional<ForkChanges> in(Page own, ReadFrame query, Predicate<String> wantsProp) {
    FrameWriter dropped = new FrameWriter(name -> false);
    List<ByteString> entities = new ArrayList<>();
    PageWriter links = new PageWriter();
    ByteString type = query.getTypeBytes();
    for (PageCursor record = PageCursor.of(own); record.valid(); record.next()) {
      Part part = record.part();
      if (part == Part.CONDEMNED && record.value().equals(Condemned.FLAGGED)) {
        return Optional.empty();
      } else if (query.getLinks() && part == Part.OUT) {
        if (!query.hasType() || FrameWriter.linkType(record).equals(type)) {
          dropped.addLinkName(record);
          if (record.isLive()) {
            links.add(record);
          }
        }
      } else if (!query.getLinks() && isShown(record, wantsProp)) {
        if (entities.isEmpty() || !Keys.sameEntity(entities.getLast(), record.key())) {
          entities.add(Keys.header(Keys.entity(record.key())));
        }
      }
    }
    Frame.Builder rows = dropped.build().toBuilder();
    entities.forEach(header -> rows.addIds(Keys.entity(header)));
    return Optional.of(new ForkChanges(rows.build(), entities, links.build()));
  }

  private static boolean isShown(PageCursor record, Predicate<String> wantsProp) {
    return record.part() == Part.HEADER
        || (record.part() == Part.PROP
            && !Keys.isKept(record.key())
            && wantsProp.test(Keys.rest(record.key()).getFirst()));
  }
}
