package org.branchgraph.core.collector.mark;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.BranchStatus;

/**
 * The links that only forks can still see. One counts for as long as some live fork has not removed
 * it too; otherwise every fork point would keep its garbage for ever.
 */
final class ForkOnlyLinks {
  private static final int LINK_BYTES = 96;
  private static final int CUT_BYTES = 32;

  private record Bequest(int layer, BequeathedLink link) {}

  private final Lineage lineage;
  private final List<Bequest> bequests = new ArrayList<>();
  private final Long2LongMap cutAt = new Long2LongOpenHashMap();

  ForkOnlyLinks(Lineage lineage) {
    this.lineage = lineage;
    cutAt.defaultReturnValue(Long.MAX_VALUE);
  }

  void add(LayerSummary scan) {
    int layer = scan.getLayer();
    scan.getBequeathedList().forEach(link -> bequests.add(new Bequest(layer, link)));
    for (CutLink cut : scan.getCutsList()) {
      cutAt.put(Fingerprints.inLayer(layer, cut.getLink()), cut.getStamp());
    }
  }

  static long bytesFor(LayerSummary scan) {
    return (long) LINK_BYTES * scan.getBequeathedCount() + (long) CUT_BYTES * scan.getCutsCount();
  }

  /** Hands over each link that counts, with its layer. */
  void forEachInherited(ObjIntConsumer<BequeathedLink> action) {
    for (Bequest bequest : bequests) {
      if (hasHeir(bequest.layer(), bequest.link())) {
        action.accept(bequest.link(), bequest.layer());
      }
    }
  }

  private boolean hasHeir(int layer, BequeathedLink link) {
    Deque<List<Branch>> generations = new ArrayDeque<>();
    generations.add(lineage.forks(layer, link.getFrom(), link.getUntil()));
    while (!generations.isEmpty()) {
      for (Branch fork : generations.remove()) {
        long cut = cutAt.get(Fingerprints.inLayer(fork.getId(), link.getLink()));
        if (cut == Long.MAX_VALUE && BranchStatus.of(fork).isLive()) {
          return true;
        }
        generations.add(lineage.forks(fork.getId(), 0, cut));
      }
    }
    return false;
  }
}
