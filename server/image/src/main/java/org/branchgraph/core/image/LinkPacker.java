package org.branchgraph.core.image;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.Part;

/** Deals lists of links out among the parts, by their ids. */
final class LinkPacker implements ChunkPacker {
  /** One read of a shard brings so many that an image would save little. */
  private static final int EDGES_MAX = 256;

  private final Part direction;
  private final Partition partition;
  private final List<ChunkWriter> chunks;

  LinkPacker(Part direction, List<String> bounds) {
    this.direction = direction;
    partition = new Partition(bounds);
    chunks = Stream.generate(ChunkWriter::new).limit(partition.parts()).toList();
  }

  @Override
  public void add(Page entity) {
    List<Edge> edges = new ArrayList<>();
    for (PageCursor record = PageCursor.of(entity); record.valid(); record.next()) {
      if (record.part() == direction) {
        List<String> texts = Keys.rest(record.key());
        Edge edge = new Edge(texts.get(0), SplitId.of(texts.get(1)));
        if (edges.isEmpty() || !edges.getLast().equals(edge)) {
          edges.add(edge);
        }
      }
    }
    if (edges.size() <= EDGES_MAX) {
      SplitId id = SplitId.of(Keys.entity(PageCursor.of(entity).key()));
      chunks.get(partition.partOf(id)).add(id, edges);
    }
  }

  /** Any entity that has no list is read from its shard. */
  @Override
  public void omit(long hash) {}

  @Override
  public ByteString chunk(int part) {
    return chunks.get(part).build();
  }
}
