package org.branchgraph.core.image;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.shard.route.Router;

/** Makes one image: it samples the layer, finds holders, and passes them the replicas' chunks. */
final class Build {
  /** With more, a round of a walk would ask nearly as many nodes as it does without an image. */
  private static final int PARTS_MAX = 64;

  /** For the sample's error. */
  private static final double HEADROOM = 1.15;

  /** For the headers and words of chunks that have few lists. */
  private static final int PART_SLACK_BYTES = 256;

  private static final int SHARDS_AT_ONCE = 16;
  private static final long CALL_MILLIS = 20_000;
  private static final long REST_MILLIS_MAX = 1000;

  private final Lane lane;
  private final Router router;
  private final Catalog catalog;
  private final Holders holders;
  private final ForkPoint point;

  Build(Router router, Catalog catalog, Holders holders, ForkPoint point) {
    this.router = router;
    this.catalog = catalog;
    this.holders = holders;
    this.point = point;
    lane = router.lane();
  }

  Sample sample() {
    Sample sample = new Sample();
    while (!sample.isEnough()) {
      sample.add(extract(sample.next(), Spans.HASHES, List.of()));
    }
    return sample;
  }

  /** Throws if too few nodes have room, or if a holder or a shard fails for long. */
  ImageLayout run(Sample sample, long partBytesMax) {
    long bytes = (long) (HEADROOM * sample.imageBytes());
    long parts = Math.ceilDiv(bytes, Math.max(1, partBytesMax - PART_SLACK_BYTES));
    if (parts > PARTS_MAX) {
      throw UNAVAILABLE.because("the image would have too many parts");
    }
    ImageLayout layout = place(sample.bounds((int) parts), bytes / parts + PART_SLACK_BYTES);
    try {
      if (layout.getHoldersCount() <= layout.getBoundsCount()) {
        throw UNAVAILABLE.because("too few nodes have room for a part of the image");
      }
      List<Shard> shards = catalog.view().shardsOf(point.subject().getLayer());
      Parallel.forEach(lane, shards, SHARDS_AT_ONCE, shard -> copy(shard, layout));
      point.requireHeld(catalog.refresh(lane.deadline(CALL_MILLIS)));
      return layout;
    } catch (Failure failure) {
      holders.release(layout);
      throw failure;
    }
  }

  private ImageLayout place(List<String> bounds, long partBytes) {
    ImageLayout.Builder layout =
        ImageLayout.newBuilder()
            .setImage(lane.random().nextLong())
            .addAllBounds(bounds)
            .addWindows(StampWindow.newBuilder().setFrom(point.stamp()).setUntil(point.stamp()));
    Set<String> leaders = Placement.leadersOfForks(catalog.view());
    Iterator<String> nodes =
        Placement.holdersFor(catalog.view(), point.subject(), leaders).iterator();
    ReservePart.Builder request = ReservePart.newBuilder().setBytes(partBytes).addAllBounds(bounds);
    while (layout.getHoldersCount() <= bounds.size() && nodes.hasNext()) {
      String node = nodes.next();
      request.setName(ImageCalls.partOf(layout, layout.getHoldersCount()));
      if (holders.reserve(node, request.setLeadsForks(leaders.contains(node)).build())) {
        layout.addHolders(node);
      }
    }
    return layout.build();
  }

  private void copy(Shard shard, ImageLayout layout) {
    long first = Keys.firstPosition(point.subject().getLayer());
    long end = Math.min(Spans.HASHES, shard.getTo() - first);
    for (long next = Math.max(0, shard.getFrom() - first); next < end; ) {
      Extract extract = extract(next, end, layout.getBoundsList());
      PutChunk shell = PutChunk.newBuilder().setFrom(next).build();
      holders.forEachPart(
          layout,
          part -> {
            PutChunk.Builder put = shell.toBuilder().setName(ImageCalls.partOf(layout, part));
            put.setChunk(extract.getChunks(part));
            holders.tell(layout.getHolders(part), ImageCalls.PUT, put.build());
          });
      next = extract.getNext();
    }
  }

  /** Rests for as long as the call took, so that a busy replica is asked less. */
  private Extract extract(long from, long to, List<String> bounds) {
    ExtractRequest request =
        ExtractRequest.newBuilder()
            .setSubject(point.subject())
            .setStamp(point.stamp())
            .setFrom(from)
            .setTo(to)
            .addAllBounds(bounds)
            .build();
    long position = Keys.firstPosition(point.subject().getLayer()) + from;
    Deadline deadline = lane.deadline(CALL_MILLIS);
    Extract extract =
        router.routed(
            deadline,
            map -> {
              point.requireHeld(map);
              int shard = map.shardAt(position).getId();
              return router.replicaCall(
                  shard, ImageCalls.EXTRACT, request, deadline, Router.Patience.PATIENT);
            });
    lane.sleep(Math.min(REST_MILLIS_MAX, CALL_MILLIS - deadline.millisLeft()));
    return extract;
  }
}
