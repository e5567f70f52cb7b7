package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.branchgraph.api.ClusterStatus;
import org.branchgraph.cli.print.Output;
import org.branchgraph.cli.print.Props;
import org.branchgraph.cli.print.ProtoJson;
import org.junit.jupiter.api.Test;

class OutputTest {
  private static final long STAMP = 261005812967587841L;

  private record Fork(long forkedAt, Long stamp, long stampBefore, long bytes) {}

  private static String json(Object document) {
    return Output.toJson(document).replaceAll("\\s", "").replace('"', '\'');
  }

  @Test
  void everyStampStandsBesideItAsText() {
    assertThat(json(Map.of("forks", List.of(new Fork(STAMP, null, 0, 7)))))
        .isEqualTo(
            "{'forks':[{'forked_at':261005812967587841,'forked_at_text':'261005812967587841',"
                + "'stamp':null,'stamp_text':null,'stamp_before':0,'stamp_before_text':'0',"
                + "'bytes':7}]}");
    assertThat(json(ProtoJson.of(ClusterStatus.newBuilder().setNow(STAMP).build())))
        .contains("'now_text':'261005812967587841'");
  }

  @Test
  void aUsersPropOfThatNameIsLeftAlone() {
    assertThat(json(Map.of("props", Props.json(Map.of("stamp", STAMP)))))
        .isEqualTo("{'props':{'stamp':261005812967587841}}");
  }
}
