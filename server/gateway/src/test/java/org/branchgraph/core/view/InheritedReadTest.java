package org.branchgraph.core.view;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Iterator;
import java.util.List;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.PointAnswer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class InheritedReadTest {
  private static final Span DAM = Spans.entity("dam", Part.HEADER, Part.OUT);

  /** An erased branch had the parent's id at stamp 15, before the parent was forked. */
  @Test
  void forkOfThePastDoesNotReadWhatAnEarlierHolderOfItsParentsIdLeftInTheCache() {
    InheritedCache cache = new InheritedCache(1 << 20);
    Layer main = new Layer(1, 15, 0, true);
    cache.put(main, DAM, header("of main"), 10, 20);
    cache.put(new Layer(2, 15, 0, true), DAM, header("of the erased branch"), 10, 20);

    InheritedRead read =
        new InheritedRead(List.of(Layer.unborn(2, 15), main), List.of(DAM), 0, cache, new Silent());

    assertThat(read.await()).containsExactly(header("of main"));
  }

  private static Page header(String value) {
    return Pages.of(
        List.of(Records.of(Keys.header("dam"), ByteString.copyFromUtf8(value))), ByteString.EMPTY);
  }

  private static final class Silent implements InheritedRead.Source {
    @Override
    public LayerFilters.Filter filter(Layer layer) {
      return LayerFilters.Filter.NONE;
    }

    @Override
    public void missed(Layer layer) {}

    @Override
    public Promise<PointAnswer> point(Layer layer, Span span, boolean liveOnly, int limit) {
      throw new AssertionError("the cache has all that there is");
    }

    @Override
    public @Nullable Promise<List<Page>> fromImage(Layer layer, List<Span> spans, int limit) {
      return null;
    }

    @Override
    public boolean tryCover(long weight) {
      return true;
    }

    @Override
    public ScanQueue.Scan scan(Layer layer, List<Span> spans, int limit) {
      throw new AssertionError("the cache has all that there is");
    }

    @Override
    public ScanQueue start(Iterator<ScanQueue.Scan> scans) {
      throw new AssertionError("the cache has all that there is");
    }
  }
}
