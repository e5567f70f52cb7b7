package org.branchgraph.core.graph;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.stream.Stream;
import org.branchgraph.api.Value;
import org.branchgraph.api.ValueList;
import org.branchgraph.core.net.Protos;
import org.jspecify.annotations.Nullable;

/**
 * Values whose lists stay encoded, since a decoded list takes up to 14 times its size. The list is
 * an unknown field with the list's own number, so such a value is sent, stored and hashed just as a
 * decoded one is. It has no kind, and equals only other packed values.
 */
public final class PackedLists {
  private static final int BUFFER_BYTES = 4096;
  private static final Value NAN = Values.real(Double.NaN);

  private PackedLists() {}

  /** Decodes any value but a list. All NaNs in a list become one, so that equal lists are equal. */
  public static Value decode(ByteString encoded) {
    try {
      CodedInputStream value = encoded.newCodedInput();
      if (WireFormat.getTagFieldNumber(value.readTag()) != Value.LIST_FIELD_NUMBER) {
        return Protos.parse(Value.parser(), encoded);
      }
      int size = value.readRawVarint32();
      value.pushLimit(size);
      ByteString.Output list = ByteString.newOutput(size);
      CodedOutputStream output = CodedOutputStream.newInstance(list, Math.min(size, BUFFER_BYTES));
      for (Iterator<Value> elements = elements(value); elements.hasNext(); ) {
        Value element = elements.next();
        output.writeMessage(
            ValueList.VALUES_FIELD_NUMBER, Double.isNaN(element.getReal()) ? NAN : element);
      }
      output.flush();
      var field = UnknownFieldSet.Field.newBuilder().addLengthDelimited(list.toByteString());
      return Value.newBuilder()
          .setUnknownFields(
              UnknownFieldSet.newBuilder().addField(Value.LIST_FIELD_NUMBER, field.build()).build())
          .build();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Whether it is a list, packed or not. */
  public static boolean isList(Value value) {
    return value.hasList() || value.getUnknownFields().hasField(Value.LIST_FIELD_NUMBER);
  }

  /** Those of a packed list are decoded as they are taken. */
  public static Stream<Value> elements(Value list) {
    if (list.hasList()) {
      return list.getList().getValuesList().stream();
    }
    UnknownFieldSet.Field packed = list.getUnknownFields().getField(Value.LIST_FIELD_NUMBER);
    return Streams.stream(elements(packed.getLengthDelimitedList().getFirst().newCodedInput()));
  }

  private static Iterator<Value> elements(CodedInputStream list) {
    return new AbstractIterator<>() {
      @Override
      protected @Nullable Value computeNext() {
        try {
          for (int tag; (tag = list.readTag()) != 0; list.skipField(tag)) {
            if (WireFormat.getTagFieldNumber(tag) == ValueList.VALUES_FIELD_NUMBER) {
              return list.readMessage(Value.parser(), ExtensionRegistryLite.getEmptyRegistry());
            }
          }
          return endOfData();
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    };
  }
}
