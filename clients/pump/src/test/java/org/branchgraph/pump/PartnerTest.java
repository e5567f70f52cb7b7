package org.branchgraph.pump;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.MethodDescriptor;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.branchgraph.api.RunSize;
import org.branchgraph.api.SpreadRequest;
import org.junit.jupiter.api.Test;

class PartnerTest implements Remote {
  private final List<Long> spreadMebibytes = new ArrayList<>();

  @Test
  void aNightOfManyForksWaitsForNoSpreading() {
    spread(LongStream.rangeClosed(1, 500).map(rank -> 100 / rank));
    assertThat(spreadMebibytes).isEmpty();
  }

  @Test
  void aRunThatIsMuchOfTheJobIsSpread() {
    spread(LongStream.of(20, 2, 2, 2));
    assertThat(spreadMebibytes).containsExactly(20L);
  }

  @Test
  void largeRunsAreSpreadHoweverMany() {
    spread(LongStream.generate(() -> 1000).limit(100));
    assertThat(spreadMebibytes).hasSize(100);
  }

  private void spread(LongStream mebibytes) {
    new Partner(this, "")
        .spread(
            mebibytes.mapToObj(each -> RunSize.newBuilder().setBytes(each << 20).build()).toList());
  }

  @Override
  public <Q, R> R call(MethodDescriptor<Q, R> method, Q request, Duration timeout) {
    ((SpreadRequest) request)
        .getRunsList()
        .forEach(run -> spreadMebibytes.add(run.getBytes() >> 20));
    return method.parseResponse(InputStream.nullInputStream());
  }
}
