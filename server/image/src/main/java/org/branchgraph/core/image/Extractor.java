package org.branchgraph.core.image;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Pacer;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.shard.LayerPages;
import org.branchgraph.core.shard.Replica;
import org.branchgraph.core.shard.Replicas;
import org.branchgraph.core.shard.ScanSpec;
import org.branchgraph.core.view.Layer;

/** A replica's side of a build: it scans records, and sends the holders their compact form. */
final class Extractor {
  private static final int PAGES_PER_CALL = 4;
  private static final int PAGE_BYTES = 1 << 20;

  /** The pacer cuts a rest short that would pay for more. */
  private static final long WORK_NANOS_PER_REST = 20_000_000;

  /** So many end before the keeper gives the call up. */
  private static final int RESTS_MAX = 16;

  private final Lane lane;
  private final Holders holders;
  private final Pacer pacer;
  private final Replicas replicas;
  private final HeapBudget heap;

  Extractor(Rpc rpc, Replicas replicas, HeapBudget heap) {
    this.replicas = replicas;
    this.heap = heap;
    lane = rpc.lane();
    holders = new Holders(rpc);
    pacer = rpc.pacer();
  }

  Extract extract(int shard, ExtractRequest request) {
    ImageKind kind = request.getSubject().getKind();
    ImageLayout layout = request.getLayout();
    ChunkPacker packer =
        kind == ImageKind.ENTITIES
            ? new RowWriter()
            : new LinkPacker(
                kind == ImageKind.INCOMING ? Part.IN : Part.OUT, layout.getBoundsList());
    try (Account memory = heap.openForExtras()) {
      long beganNanos = lane.nanos();
      Extract.Builder reply = scan(replicas.get(shard), request, packer, memory);
      long scanNanos = lane.nanos() - beganNanos;
      if (layout.getHoldersCount() == 0) {
        return reply.setSample(packer.chunk(0)).build();
      }
      List<Integer> parts =
          IntStream.range(0, layout.getHoldersCount())
              .filter(part -> !layout.getHolders(part).isEmpty())
              .boxed()
              .toList();
      Parallel.forEach(
          lane,
          parts,
          parts.size(),
          part -> {
            PutChunk.Builder put = PutChunk.newBuilder().setName(ImageCalls.partOf(layout, part));
            put.setFrom(request.getFrom()).setTo(reply.getNext()).setChunk(packer.chunk(part));
            if (!holders.tell(layout.getHolders(part), ImageCalls.PUT, put.build())) {
              reply.addFailedParts(part);
            }
          });
      if (request.getPaced()) {
        int rests = Math.clamp(scanNanos / WORK_NANOS_PER_REST, 1, RESTS_MAX);
        IntStream.range(0, rests).forEach(_ -> pacer.rest(lane, scanNanos / rests));
      }
      return reply.build();
    }
  }

  private Extract.Builder scan(
      Replica replica, ExtractRequest request, ChunkPacker packer, Account memory) {
    Layer layer =
        new Layer(request.getSubject().getLayer(), request.getLayout().getStamp(), 0, true);
    long next = request.getFrom();
    int pages = 0;
    long recordBytes = 0;
    EntityRoster roster = new EntityRoster();
    Consumer<Page> visitor =
        request.getWithRoster()
            ? entity -> {
              packer.add(entity);
              roster.add(entity);
            }
            : packer::add;
    do {
      Page page = firstPage(replica, layer, Spans.hashes(next, request.getTo()), memory);
      long whole = page.isLast() ? request.getTo() : Keys.hash(page.getResume());
      recordBytes += page.bytes();
      if (whole == next) {
        // One entity fills the page by itself.
        roster.forget(next);
        packer.omit(next++);
      } else {
        lane.offload(() -> visit(page, whole, visitor)).await();
        next = whole;
      }
    } while (++pages < PAGES_PER_CALL
        && next < Math.min(request.getTo(), HashRange.ofShard(replica.shard(), layer.id()).to()));
    Extract.Builder reply = Extract.newBuilder().setNext(next).setRecordBytes(recordBytes);
    return request.getWithRoster()
        ? reply.setRoster(lane.offload(() -> roster.withoutShortSeries().toMessage()).await())
        : reply;
  }

  private Page firstPage(Replica replica, Layer layer, Span span, Account memory) {
    ScanSpec.Builder spec = layer.spec(0, false).setUncached(true).setRoom(PAGE_BYTES);
    while (memory.tryCover((long) (1 + Pages.COPIES) * spec.getRoom())) {
      LayerPages reply = replica.reads().scan(spec.build(), List.of(span));
      if (reply.roomNeeded() == 0) {
        return reply.pages().getFirst();
      }
      spec.setRoom(reply.roomNeeded());
    }
    throw heap.shortage();
  }

  /** Takes the entities below a hash, since the page may end within the next. */
  private static Done visit(Page page, long below, Consumer<Page> visitor) {
    Page data =
        Pages.retain(
            page, record -> record.hash() < below && record.isLive() && record.part().isData());
    Pages.byEntity(data).forEach(visitor);
    return Done.DONE;
  }
}
