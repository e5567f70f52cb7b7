package org.branchgraph.core.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.Stream;
import org.branchgraph.api.Link;
import org.branchgraph.api.Prop;
import org.branchgraph.api.Run;
import org.branchgraph.api.Value;
import org.branchgraph.core.graph.Header;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.sync.chunk.ChunkFormat;
import org.branchgraph.core.sync.chunk.PackedCargo;
import org.junit.jupiter.api.Test;

/** Reads copy stored values without parsing them, so a chunk may hold only what a commit could. */
class ChunkFormatTest {
  private static final long STOP = 5;
  private static final String LONGEST = "n".repeat(Limits.NAME_BYTES_MAX);
  private static final Link LINK =
      Link.newBuilder().setSource("a").setTarget(LONGEST).addProps(prop("p")).build();

  /** Field 9 with the number 100, which protobuf's parsers pass over. */
  private static final ByteString UNKNOWN_FIELD = ByteString.fromHex("4864");

  @Test
  void refusesEveryOtherValueOfEveryByte() {
    Run run = Run.newBuilder().addStops(STOP).build();
    byte[] sound = ChunkFormat.write(run, Spans.all(), Cargo.getDefaultInstance()).toByteArray();
    ChunkFormat.read(ByteString.copyFrom(sound), "it");
    for (int at = 0; at < sound.length; at++) {
      for (int flipped = 1; flipped < 256; flipped++) {
        byte[] damaged = sound.clone();
        damaged[at] ^= (byte) flipped;
        assertThatThrownBy(() -> ChunkFormat.read(ByteString.copyFrom(damaged), "it"))
            .isInstanceOf(Failure.class);
      }
    }
  }

  @Test
  void takesWhatACommitWrites() {
    Stream.of(
            Records.header(LONGEST, "T", List.of(prop("b"), prop("a"))),
            Records.header("a", "", List.of()),
            Records.tombstone(Keys.header("a")),
            Records.of(Keys.prop("a", LONGEST), prop("p").getValue()),
            Records.content("a", ByteString.copyFromUtf8("text")),
            Records.content("a", ByteString.EMPTY),
            Records.of(Keys.out(LINK), Records.linkValue(LINK)),
            Records.tombstone(Keys.in(LINK)))
        .forEach(record -> assertThat(carry(record).records().getCount()).isOne());
  }

  @Test
  void refusesValuesThatParseButAreLaidOutOtherwise() {
    ByteString type = Header.newBuilder().setType("T").build().toByteString();
    ByteString a = Header.newBuilder().addProps(prop("a")).build().toByteString();
    ByteString b = Header.newBuilder().addProps(prop("b")).build().toByteString();
    for (ByteString header : List.of(type.concat(UNKNOWN_FIELD), a.concat(type), b.concat(a))) {
      assertRefused(Records.of(Keys.header("a"), header));
    }
    assertRefused(Records.of(Keys.out(LINK), Records.linkValue(LINK).concat(UNKNOWN_FIELD)));
  }

  @Test
  void refusesNamesOverTheLimit() {
    assertRefused(Records.header(LONGEST + "n", "T", List.of()));
    assertRefused(Records.header("", "T", List.of()));
    assertRefused(Records.tombstone(Keys.prop("a", "n".repeat(40_000))));
  }

  @Test
  void refusesAKeyWithAnotherHashOrWithoutUtf8() {
    ByteString key = Keys.prop("a", "p");
    assertRefused(Records.tombstone(Keys.header("b").substring(0, 4).concat(key.substring(4))));
    assertRefused(
        Records.tombstone(key.substring(0, key.size() - 1).concat(ByteString.fromHex("ff"))));
  }

  @Test
  void refusesContentThatNoRecordRefersTo() {
    for (ByteString key : List.of(Keys.header("a"), Keys.content("a"))) {
      assertRefused(Records.tombstone(key).toBuilder().setContent(UNKNOWN_FIELD).build());
    }
  }

  @Test
  void refusesUnchangedStopsThatTheRunLacksOrThatRepeat() {
    assertThat(carry(Cargo.newBuilder().addUnchangedStops(STOP)).terms().getUnchangedStopsList())
        .containsExactly(STOP);
    for (List<Long> stops : List.of(List.of(STOP + 1), List.of(STOP, STOP))) {
      assertThatThrownBy(() -> carry(Cargo.newBuilder().addAllUnchangedStops(stops)))
          .hasMessageContaining("out of place");
    }
  }

  private static void assertRefused(Version record) {
    assertThatThrownBy(() -> carry(record)).hasMessageContaining("malformed");
  }

  private static PackedCargo carry(Version record) {
    return carry(Cargo.newBuilder().addRecords(record.toBuilder().setStamp(STOP)));
  }

  private static PackedCargo carry(Cargo.Builder cargo) {
    ByteString bytes =
        ChunkFormat.write(Run.newBuilder().addStops(STOP).build(), Spans.all(), cargo.build());
    return ChunkFormat.unpack(ChunkFormat.read(bytes, "it"), "it");
  }

  private static Prop prop(String name) {
    return Prop.newBuilder().setName(name).setValue(Value.newBuilder().setInteger(1)).build();
  }
}
