package org.branchgraph.core.transaction.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.GlobalSnapshot;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageWriter;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Remains;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.junit.jupiter.api.Test;

class RebirthsTest {
  private static final ByteString HEADER = Keys.header("gauge");
  private static final Version COLLECTED =
      Remains.of(
          Records.of(HEADER, Records.headerValue("Gauge", List.of())),
          1,
          GlobalSnapshot.newBuilder().setStamp(2).build());

  @Test
  void aPutOnRemainsIsMarked() {
    assertThat(recordsIfRemainsLast(2)).hasSize(2);
  }

  @Test
  void oneWhoseRemainsArePrunedBetweenItsTwoReadsIsNot() {
    assertThat(recordsIfRemainsLast(1)).isEmpty();
  }

  private static List<Version> recordsIfRemainsLast(int reads) {
    RecordSource source =
        new RecordSource() {
          private int readsLeft = reads;

          @Override
          public List<Page> read(List<Span> spans) {
            throw new AssertionError("the live records have been read");
          }

          @Override
          public List<Version> stored(List<ByteString> keys) {
            boolean hasRemains = readsLeft-- > 0;
            return keys.stream()
                .map(
                    key ->
                        hasRemains && key.equals(HEADER) ? COLLECTED : Version.getDefaultInstance())
                .toList();
          }
        };
    Span span = Spans.of(HEADER);
    Rebirths rebirths = new Rebirths();
    rebirths.find(source, List.of(span), Map.of(span, new PageWriter(0).build(ByteString.EMPTY)));
    return rebirths.take("gauge");
  }
}
