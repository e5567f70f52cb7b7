package org.branchgraph.core.view;

import static org.branchgraph.core.runtime.Failure.Kind.EXPIRED;

import java.util.List;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.BranchRef;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Pins;
import org.branchgraph.core.catalog.Rebases;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.shard.GetRequest;

/** The layers of a branch that can be written, for transactions that choose their own stamp. */
public final class BranchReader {
  private final Catalog catalog;
  private final ViewReader reader;
  private final Branch opened;
  private Branch present;

  /** The version of the catalog that the present row is from. */
  private long version = -1;

  public BranchReader(Catalog catalog, ViewReader reader, Branch branch) {
    this.catalog = catalog;
    this.reader = reader;
    opened = branch;
    present = branch;
  }

  public Catalog catalog() {
    return catalog;
  }

  public ViewReader reader() {
    return reader;
  }

  public int id() {
    return opened.getId();
  }

  /** Its present row, since a reader that waits must notice a large merge that was decided late. */
  public Branch branch() {
    CatalogView map = catalog.view();
    if (map.version() != version) {
      version = map.version();
      Branch row = map.branch(id());
      present = row != null && row.getForkedAt() == opened.getForkedAt() ? row : opened;
    }
    return present;
  }

  /**
   * For after a read. An open snapshot keeps a deleted branch's records, but not a purged one's.
   */
  public void requireUnerased() {
    CatalogView map = catalog.view();
    Branch row = BranchRef.of(opened).in(map);
    // A rebased branch stays for its tags. Any other loses them once its shards refuse it.
    if (row == null
        || (mayBeErased(row, map)
            && Pins.named(map, row.getId()).isEmpty()
            && !Pins.lingerOn(map, row))) {
      throw EXPIRED.because("the branch was deleted, and its records are gone");
    }
  }

  public static boolean mayBeErased(Branch row, CatalogView map) {
    return Rebases.mayBeErased(row, map);
  }

  public GetRequest.Builder own(long stamp, int limit, boolean content) {
    return GetRequest.newBuilder()
        .setLayer(id())
        .setStamp(stamp)
        .setLimit(limit)
        .setContent(content);
  }

  /** The inherited layers that may have records. */
  public List<Layer> below() {
    return reader.below(catalog.view(), opened);
  }

  public InheritedRead inherited(List<Span> spans, int limit, boolean content, Deadline deadline) {
    return reader.inherited(below(), spans, limit, content, deadline);
  }

  /** See {@link LayerImages#bodyBytes}. The span is the entity's. */
  public int inheritedBodyBytes(String id, Span span) {
    return reader.bodyBytes(below(), id, span);
  }

  /** See {@link ViewReader#inheritedOwned}. */
  public InheritedRead inheritedOwned(Span range, int limit, Deadline deadline) {
    return reader.inheritedOwned(below(), range, limit, deadline);
  }

  public boolean hasShardsAtMost(int most) {
    return catalog.view().firstShardsOf(id(), most + 1).size() <= most;
  }

  public boolean isWide() {
    return catalog.view().onlyShardOf(id()) == null;
  }
}
