package org.branchgraph.core.transaction.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.WireFormat;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Supplier;
import org.branchgraph.api.Requests;
import org.branchgraph.core.net.Protos;
import org.branchgraph.core.runtime.Failure;
import org.junit.jupiter.api.Test;

/** Fuzzes the parser against the generated one, with every field that the API has. */
class RequestParserTest {
  private static final int FRAMES = 200_000;
  private static final List<String> TEXTS = List.of("", "a", "reach/17", "Rhône", "🌊");

  private final Random random = new Random(1);

  @Test
  void fieldsInAnyOrderAndAnyNumberOfTimesAreParsedAlike() throws IOException {
    for (int i = 0; i < FRAMES; i++) {
      assertThat(isAcceptedByBoth(message(Requests.getDescriptor(), 0))).isTrue();
    }
  }

  @Test
  void garbledFramesAreParsedAlikeOrRefusedByBoth() throws IOException {
    int accepted = 0;
    for (int i = 0; i < FRAMES; i++) {
      accepted += isAcceptedByBoth(garbled(message(Requests.getDescriptor(), 0))) ? 1 : 0;
    }
    assertThat(accepted).isBetween(FRAMES / 20, FRAMES - FRAMES / 20);
  }

  private static boolean isAcceptedByBoth(byte[] frame) {
    Optional<ByteString> expected = outcome(() -> Protos.parseClients(Requests.parser(), frame));
    assertThat(outcome(() -> RequestParser.parse(frame)))
        .as(() -> HexFormat.of().formatHex(frame))
        .isEqualTo(expected);
    return expected.isPresent();
  }

  private static Optional<ByteString> outcome(Supplier<Requests> parsing) {
    try {
      return Optional.of(parsing.get().toByteString());
    } catch (Failure refusal) {
      assertThat(refusal.kind()).isEqualTo(Failure.Kind.INVALID_ARGUMENT);
      return Optional.empty();
    }
  }

  private byte[] message(Descriptor type, int depth) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    CodedOutputStream out = CodedOutputStream.newInstance(bytes, 64);
    List<FieldDescriptor> fields = type.getFields();
    for (int left = fields.isEmpty() || depth > 6 ? 0 : random.nextInt(4); left > 0; left--) {
      FieldDescriptor field = fields.get(random.nextInt(fields.size()));
      int wireType = field.getLiteType().getWireType();
      out.writeTag(field.getNumber(), wireType);
      switch (wireType) {
        case WireFormat.WIRETYPE_VARINT ->
            out.writeInt64NoTag(random.nextLong() >>> random.nextInt(Long.SIZE));
        case WireFormat.WIRETYPE_FIXED64 -> out.writeFixed64NoTag(random.nextLong());
        case WireFormat.WIRETYPE_FIXED32 -> out.writeFixed32NoTag(random.nextInt());
        default -> {
          if (field.getType() == FieldDescriptor.Type.MESSAGE) {
            out.writeByteArrayNoTag(message(field.getMessageType(), depth + 1));
          } else {
            out.writeStringNoTag(TEXTS.get(random.nextInt(TEXTS.size())));
          }
        }
      }
    }
    out.flush();
    return bytes.toByteArray();
  }

  /** With a bit flipped, a byte changed or added, or the end cut off. */
  private byte[] garbled(byte[] frame) {
    int at = random.nextInt(frame.length + 1);
    int kind = at == frame.length ? 0 : random.nextInt(6);
    if (kind == 0) {
      byte[] extra = {(byte) random.nextInt()};
      return Bytes.concat(
          Arrays.copyOf(frame, at), extra, Arrays.copyOfRange(frame, at, frame.length));
    } else if (kind == 1) {
      return Arrays.copyOf(frame, at);
    }
    frame[at] ^= (byte) (kind == 2 ? random.nextInt() : 1 << random.nextInt(Byte.SIZE));
    return frame;
  }
}
