package org.branchgraph.server.front;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.WireFormat;
import io.grpc.KnownLength;
import io.grpc.MethodDescriptor;
import io.grpc.MethodDescriptor.Marshaller;
import io.grpc.MethodDescriptor.PrototypeMarshaller;
import io.grpc.protobuf.ProtoUtils;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Parses a request only if its call's {@link Intake.Share} has room for the result. A message can
 * grow a thousandfold when it is inflated, and two bytes of it can become an object.
 */
final class WeighingMarshaller<Q> implements Marshaller<Q> {
  /** A message up to this size is not looked into, but taken to be as heavy as it can be. */
  private static final int GLANCE_BYTES = 4 << 10;

  /**
   * Far below the 100 levels at which parsers stop, since parts of a request, unknown fields and
   * all, go into log entries and replies, where they lie deeper.
   */
  private static final int DEPTH_MAX = 32;

  private static final int INFLATION_STEP_BYTES = 64 << 10;

  private final Marshaller<Q> parser;
  private final Q blank;
  private final Shape shape;

  @SuppressWarnings("unchecked") // It parses messages of the blank's own type.
  private WeighingMarshaller(Marshaller<Q> usual) {
    blank = Objects.requireNonNull(((PrototypeMarshaller<Q>) usual).getMessagePrototype());
    parser = (Marshaller<Q>) ProtoUtils.marshallerWithRecursionLimit((Message) blank, DEPTH_MAX);
    shape = Shape.of(((Message) blank).getDescriptorForType(), new HashMap<>());
  }

  static <Q, R> MethodDescriptor<Q, R> forRequestsOf(MethodDescriptor<Q, R> method) {
    var weighing = new WeighingMarshaller<>(method.getRequestMarshaller());
    return method.toBuilder(weighing, method.getResponseMarshaller()).build();
  }

  @Override
  public InputStream stream(Q request) {
    return parser.stream(request);
  }

  /** Returns a blank if the share is closed. To throw would end the call without the reason. */
  @Override
  public Q parse(InputStream stream) {
    Intake.Share share = Intake.currentShare();
    try {
      InputStream plain = stream instanceof KnownLength ? stream : inflate(stream, share);
      if (plain == stream && plain.available() <= GLANCE_BYTES) {
        share.holdObjects(plain.available() / 2);
      } else if (!share.isClosed()) {
        plain.mark(Integer.MAX_VALUE);
        share.holdObjects(new Count(plain).of(shape));
        plain.reset();
      }
      return share.isClosed() ? blank : parser.parse(plain);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** gRPC tells the share of each step. */
  private static InputStream inflate(InputStream stream, Intake.Share share) throws IOException {
    ByteString whole = ByteString.EMPTY;
    for (int count = 1; count > 0 && !share.isClosed(); ) {
      ByteString step = ByteString.copyFrom(stream.readNBytes(INFLATION_STEP_BYTES));
      whole = whole.concat(step);
      count = step.size();
    }
    return whole.newInput();
  }

  /** What counting needs to know of a message's type, which its descriptor is slow to tell. */
  private static final class Shape {
    private record Field(
        @Nullable Shape message, int wireType, boolean packable, boolean repeated) {}

    private final Int2ObjectMap<Field> fields = new Int2ObjectOpenHashMap<>();

    static Shape of(Descriptor type, Map<Descriptor, Shape> known) {
      Shape shape = known.get(type);
      if (shape == null) {
        shape = new Shape();
        known.put(type, shape);
        for (FieldDescriptor field : type.getFields()) {
          Shape message =
              field.getType() == FieldDescriptor.Type.MESSAGE
                  ? of(field.getMessageType(), known)
                  : null;
          int wireType = field.getLiteType().getWireType();
          shape.fields.put(
              field.getNumber(),
              new Field(message, wireType, field.isPackable(), field.isRepeated()));
        }
      }
      return shape;
    }
  }

  /** About how many objects the parser will make of a message. */
  private static final class Count {
    private static final int OBJECTS_PER_UNKNOWN_FIELD = 4;
    private static final int PACKED_BYTES_PER_OBJECT = 4;

    private final CodedInputStream in;
    private long objects;

    Count(InputStream message) {
      in = CodedInputStream.newInstance(message);
    }

    long of(Shape type) throws IOException {
      try {
        addFields(type, 0);
      } catch (InvalidProtocolBufferException malformed) {
        // The parser will come no further, and will say what is wrong.
      }
      return objects;
    }

    private void addFields(Shape type, int depth) throws IOException {
      for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
        Shape.Field field = type.fields.get(WireFormat.getTagFieldNumber(tag));
        int wireType = WireFormat.getTagWireType(tag);
        boolean delimited = wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED;
        if (field != null && delimited && field.message() != null) {
          objects++;
          addMessage(field.message(), depth + 1);
          continue;
        }
        int start = in.getTotalBytesRead();
        try {
          in.skipField(tag);
        } finally {
          objects += weight(field, wireType, in.getTotalBytesRead() - start);
        }
      }
    }

    private void addMessage(Shape type, int depth) throws IOException {
      if (depth > DEPTH_MAX) {
        throw new InvalidProtocolBufferException("nested too deeply");
      }
      int outer = in.pushLimit(in.readRawVarint32());
      addFields(type, depth);
      in.popLimit(outer);
    }

    private static long weight(Shape.@Nullable Field field, int wireType, int bytes) {
      boolean delimited = wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED;
      if (wireType == WireFormat.WIRETYPE_START_GROUP) {
        return (long) OBJECTS_PER_UNKNOWN_FIELD * bytes;
      } else if (field != null && field.packable() && delimited) {
        return 1 + bytes / PACKED_BYTES_PER_OBJECT;
      } else if (field == null || field.wireType() != wireType) {
        return OBJECTS_PER_UNKNOWN_FIELD;
      }
      return delimited || field.repeated() ? 1 : 0;
    }
  }
}
