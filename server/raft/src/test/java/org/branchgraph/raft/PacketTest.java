package org.branchgraph.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.branchgraph.raft.format.Envelope;
import org.junit.jupiter.api.Test;

class PacketTest {
  private final SplittableRandom random = new SplittableRandom(1);

  /** The fields come from the descriptors, so one that a layout lacks is found. */
  @Test
  void everyFieldOfEveryEnvelopeArrives() {
    for (int i = 0; i < 20_000; i++) {
      List<Envelope> sent =
          Stream.generate(() -> (Envelope) fill(Envelope.newBuilder())).limit(i % 4).toList();

      assertThat(Packet.decode(Packet.encode(sent))).isEqualTo(sent);
    }
  }

  private Message fill(Message.Builder message) {
    int choice = random.nextInt(Integer.MAX_VALUE);
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      var oneof = field.getRealContainingOneof();
      if (field.isRepeated()) {
        while (random.nextBoolean()) {
          message.addRepeatedField(field, valueOf(message, field));
        }
      } else if (oneof == null
          ? random.nextBoolean()
          : oneof.getField(choice % oneof.getFieldCount()).equals(field)) {
        message.setField(field, valueOf(message, field));
      }
    }
    return message.build();
  }

  private Object valueOf(Message.Builder message, FieldDescriptor field) {
    return switch (field.getJavaType()) {
      case INT -> random.nextInt();
      case LONG -> random.nextLong();
      case FLOAT -> random.nextFloat();
      case DOUBLE -> random.nextDouble();
      case BOOLEAN -> true;
      case STRING -> "text " + random.nextInt();
      case BYTE_STRING -> ByteString.copyFromUtf8("bytes " + random.nextInt());
      case ENUM -> field.getEnumType().getValues().getLast();
      case MESSAGE -> fill(message.newBuilderForField(field));
    };
  }
}
