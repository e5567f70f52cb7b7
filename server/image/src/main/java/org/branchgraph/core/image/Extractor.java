package org.branchgraph.core.image;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.shard.Replica;
import org.branchgraph.core.shard.Replicas;
import org.branchgraph.core.shard.ScanSpec;
import org.branchgraph.core.view.Layer;

/** A replica's side of a build: it scans records, and sends only their compact lists. */
final class Extractor {
  /** One read of a shard brings so many that an image would save little. */
  private static final int EDGES_MAX = 256;

  private static final int PAGES_PER_CALL = 4;
  private static final int PAGE_BYTES = 1 << 20;

  private final Lane lane;
  private final Replicas replicas;
  private final HeapBudget heap;

  Extractor(Lane lane, Replicas replicas, HeapBudget heap) {
    this.lane = lane;
    this.replicas = replicas;
    this.heap = heap;
  }

  Extract extract(int shard, ExtractRequest request) {
    try (Account memory = heap.openForExtras()) {
      if (!memory.tryCover((long) PAGES_PER_CALL * PAGE_BYTES)) {
        throw heap.shortage();
      }
      return scan(replicas.get(shard), request);
    }
  }

  private Extract scan(Replica replica, ExtractRequest request) {
    int layer = request.getSubject().getLayer();
    ScanSpec spec =
        new Layer(layer, request.getStamp(), 0, true)
            .spec(0, false)
            .setUncached(true)
            .setRoom(PAGE_BYTES)
            .build();
    Part direction = request.getSubject().getIncoming() ? Part.IN : Part.OUT;
    Partition partition = new Partition(request.getBoundsList());
    List<ChunkWriter> chunks = Stream.generate(ChunkWriter::new).limit(partition.parts()).toList();
    long next = request.getFrom();
    int pages = 0;
    long recordBytes = 0;
    do {
      Span span = Spans.hashes(next, request.getTo());
      Page page = replica.reads().scan(spec, List.of(span)).pages().getFirst();
      long whole = page.isLast() ? request.getTo() : Keys.hash(page.getResume());
      lane.offload(() -> pack(page, whole, direction, partition, chunks)).await();
      recordBytes += page.bytes();
      // An entity that fills a page by itself is left out.
      next = Math.max(whole, next + 1);
    } while (++pages < PAGES_PER_CALL
        && next < Math.min(request.getTo(), replica.shard().getTo() - Keys.firstPosition(layer)));
    Extract.Builder reply = Extract.newBuilder().setNext(next).setRecordBytes(recordBytes);
    chunks.forEach(chunk -> reply.addChunks(chunk.build()));
    return reply.build();
  }

  /** Takes the entities below a hash, since the page may end within the next. */
  private static Done pack(
      Page page, long below, Part direction, Partition partition, List<ChunkWriter> chunks) {
    for (Page entity : Pages.byEntity(page)) {
      PageCursor first = PageCursor.of(entity);
      if (first.hash() < below && first.part() == Part.HEADER && first.isLive()) {
        SplitId id = SplitId.of(Keys.entity(first.key()));
        List<Edge> edges = edgesIn(entity, direction);
        if (edges.size() <= EDGES_MAX) {
          chunks.get(partition.partOf(id)).add(id, edges);
        }
      }
    }
    return Done.DONE;
  }

  private static List<Edge> edgesIn(Page entity, Part direction) {
    List<Edge> edges = new ArrayList<>();
    for (PageCursor record = PageCursor.of(entity); record.valid(); record.next()) {
      if (record.part() == direction && record.isLive()) {
        List<String> texts = Keys.rest(record.key());
        Edge edge = new Edge(texts.get(0), SplitId.of(texts.get(1)));
        if (edges.isEmpty() || !edges.getLast().equals(edge)) {
          edges.add(edge);
        }
      }
    }
    return edges;
  }
}
