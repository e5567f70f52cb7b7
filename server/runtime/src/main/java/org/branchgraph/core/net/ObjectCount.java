package org.branchgraph.core.net;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** About how many objects the parser will make of a message: two bytes of it can become one. */
public final class ObjectCount {
  public static final int BYTES_EACH = 48;

  /** A message up to this size is not looked into, but taken to be as heavy as it can be. */
  private static final int GLANCE_BYTES = 4 << 10;

  private final Shape shape;

  public ObjectCount(Descriptor type) {
    shape = Shape.of(type, new HashMap<>());
  }

  public long of(byte[] message) {
    return of(UnsafeByteOperations.unsafeWrap(message));
  }

  public long of(ByteString message) {
    return message.size() <= GLANCE_BYTES ? message.size() / 2 : new Count(message).of(shape);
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

  private static final class Count {
    private static final int OBJECTS_PER_UNKNOWN_FIELD = 4;
    private static final int PACKED_BYTES_PER_OBJECT = 4;

    private final CodedInputStream in;
    private long objects;

    Count(ByteString message) {
      in = message.newCodedInput();
    }

    long of(Shape type) {
      try {
        addFields(type, 0);
      } catch (IOException malformed) {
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
      if (depth > Protos.CLIENTS_DEPTH_MAX) {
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
