package org.branchgraph.core.graph;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class CompactPageTest {
  private static final Span ENTITY = Spans.entity("dam", Part.HEADER, Part.IN);
  private static final List<Span> PARTS =
      List.of(
          ENTITY,
          Spans.entity("dam", Part.HEADER, Part.PROP),
          Spans.entity("dam", Part.PROP, Part.OUT),
          Spans.links("dam", true, null),
          Spans.of(Keys.prop("dam", "nn")));

  @Test
  void anyPartComesOutRightOrNotAtAllWhereverTheBytesAreCutOff() {
    for (int seed = 0; seed < 200; seed++) {
      Page page = randomPage(new SplittableRandom(seed));
      Span span = seed % 2 == 0 ? ENTITY : Spans.all();
      CompactPage compact = CompactPage.of(page, span);
      assertThat(compact.expand(span)).isEqualTo(page);
      assertThat(compact.expandedBytes()).isEqualTo(page.bytes());

      byte[] bytes = new byte[compact.bytes()];
      compact.copyTo(ByteBuffer.wrap(bytes));
      for (Span part : PARTS) {
        Page expected = Pages.within(page, part);
        for (int end = 0; end <= bytes.length; end++) {
          Page found = new CompactPage(bytes, 0, end).expandPart(span, part);
          if (found != null || end == bytes.length) {
            assertThat(found).isEqualTo(expected).returns(expected.getCount(), Page::getCount);
          }
        }
      }
    }
  }

  private static Page randomPage(SplittableRandom random) {
    TreeMap<ByteString, Version> records = new TreeMap<>(Spans.ORDER);
    for (int left = random.nextInt(12); left > 0; left--) {
      Part part = Part.of((byte) random.nextInt(Part.IN.code() + 1));
      ByteString key = Keys.of("dam", part, "n".repeat(1 << random.nextInt(9)));
      ByteString value = ByteString.copyFromUtf8("v".repeat((1 << random.nextInt(9)) - 1));
      Version.Builder record = Version.newBuilder().setKey(key).setStamp(random.nextInt(3));
      records.put(
          key, (random.nextBoolean() ? record.setValue(value) : record.setRemains(value)).build());
    }
    return Pages.cut(Pages.of(records.values(), ByteString.EMPTY), random.nextInt(12));
  }
}
