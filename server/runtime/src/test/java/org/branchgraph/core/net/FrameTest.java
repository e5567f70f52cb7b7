package org.branchgraph.core.net;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import java.util.List;
import java.util.stream.Stream;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Pace;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The lists here are copies of the released builds' own, and must never change. */
class FrameTest {
  private static final String COMMON =
      "INTERNAL CONFLICT UNAVAILABLE OUTCOME_UNKNOWN NOT_FOUND ALREADY_EXISTS STILL_LINKED EXPIRED"
          + " INVALID_ARGUMENT DENIED WRONG_REPLICA WRONG_SHARD LOCKED NO_REPLY OVERLOADED CUT_OFF";
  private static final List<Failure.Kind> OF_0_4_1 =
      kinds(COMMON + " NEAR_LIMIT CONDITION_FAILED UNORDERED CONTENDED QUOTA_EXCEEDED");
  private static final List<Failure.Kind> OF_0_5_0 =
      kinds(COMMON + " NO_REPLICA NEAR_LIMIT CONDITION_FAILED UNORDERED CONTENDED QUOTA_EXCEEDED");
  private static final Frame REQUEST =
      new Frame(Frame.REQUEST, 0, 7, 1, 0, 500, Pace.Urgency.PATIENT);

  private static List<Failure.Kind> kinds(String names) {
    return Stream.of(names.split(" ")).map(Failure.Kind::valueOf).toList();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aFailureKeepsItsKindToAndFromAnEarlierRelease(boolean is041) {
    List<Failure.Kind> theirs = is041 ? OF_0_4_1 : OF_0_5_0;
    for (Failure.Kind kind : theirs) {
      assertThat(theirs.get(Frame.of(REQUEST.reply(kind.because("no"), is041)).code()))
          .isEqualTo(kind);

      byte[] received =
          new Frame(Frame.FAILURE, 0, 7, theirs.indexOf(kind), 0, 0, Pace.Urgency.PATIENT)
              .with(Empty.getDefaultInstance());
      assertThat(Frame.of(received).failure(received, is041).kind()).isEqualTo(kind);
    }
  }

  @ParameterizedTest
  @EnumSource(Failure.Kind.class)
  void nodesOfThisReleaseAgreeWhateverEachTakesTheOtherFor(Failure.Kind kind) {
    for (boolean senderDoubts : List.of(true, false)) {
      byte[] sent = REQUEST.reply(kind.because("no"), senderDoubts);
      assertThat(Frame.of(sent).failure(sent, !senderDoubts).kind()).isEqualTo(kind);
    }
  }

  @Test
  void theKindThatRelease041LacksArrivesAsItsNearest() {
    byte[] sent = REQUEST.reply(Failure.Kind.NO_REPLICA.because("no"), true);
    assertThat(OF_0_4_1.get(Frame.of(sent).code())).isEqualTo(Failure.Kind.CUT_OFF);
  }

  @Test
  void theUrgenciesKeepTheirNumbers() {
    assertThat(Stream.of(Pace.Urgency.values()).map(Enum::name))
        .startsWith("NEUTRAL", "PATIENT", "HURRIED", "PIPELINED");
  }
}
