package org.branchgraph.core.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.sync.chunk.LongTrail;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LongTrailTest {
  private static final int STOPS = 5000;

  @ParameterizedTest
  @ValueSource(ints = {1000, 30_000})
  void aRecordThatChangesAtEveryStopTakesScansByItsBytes(int valueBytes) {
    List<Long> stops = LongStream.rangeClosed(1, STOPS).boxed().toList();
    Version.Builder version =
        Version.newBuilder()
            .setKey(ByteString.copyFromUtf8("key"))
            .setValue(ByteString.copyFrom(new byte[valueBytes]));
    AtomicInteger scans = new AtomicInteger();
    LongTrail trail =
        new LongTrail(
            0,
            stops,
            (since, until) -> {
              scans.incrementAndGet();
              List<Version> newestFirst = new ArrayList<>();
              for (long stamp = until; stamp > since && !LongTrail.isCutShort(newestFirst); ) {
                newestFirst.add(version.setStamp(stamp--).build());
              }
              return newestFirst;
            });

    List<Long> read = new ArrayList<>();
    trail.forEachRemaining(some -> some.forEach(each -> read.add(each.getStamp())));

    assertThat(read).isEqualTo(stops);
    assertThat(scans.get()).isLessThan(20 + 8 * STOPS * valueBytes / LongTrail.BYTES_MAX);
  }
}
