package org.branchgraph.core.query.push;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetTime;
import java.time.ZonedDateTime;
import java.time.temporal.Temporal;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.branchgraph.core.query.value.CalendarDuration;
import org.branchgraph.core.query.value.Kind;
import org.branchgraph.core.query.value.Meter;
import org.branchgraph.core.query.value.Null;
import org.branchgraph.core.runtime.Invariants;

/** Writes values for another node, and reads them. They hold no nodes, links or paths. */
final class ValueCodec {
  private static final List<Kind> KINDS = List.of(Kind.values());

  /** Memory is paid for in such steps. */
  private static final int STEP_BYTES = 4096;

  private ValueCodec() {}

  static ByteString encode(Object value, Meter meter) {
    ByteString.Output bytes = ByteString.newOutput();
    long mark = meter.scratch().bytes();
    try {
      CodedOutputStream output = CodedOutputStream.newInstance(bytes);
      write(value, output, meter);
      output.flush();
      return bytes.toByteString();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      meter.scratch().shrinkTo(mark);
    }
  }

  @SuppressWarnings("EnumOrdinal")
  private static void write(Object value, CodedOutputStream output, Meter meter)
      throws IOException {
    int before = output.getTotalBytesWritten() / STEP_BYTES;
    output.writeUInt32NoTag(Kind.of(value).ordinal());
    List<?> parts = List.of();
    switch (value) {
      case Boolean flag -> output.writeBoolNoTag(flag);
      case Long integer -> output.writeSInt64NoTag(integer);
      case Double real -> output.writeDoubleNoTag(real);
      case String text -> output.writeStringNoTag(text);
      case ByteString data -> output.writeBytesNoTag(data);
      case Temporal time -> output.writeStringNoTag(time.toString());
      case CalendarDuration(long months, long days, Duration time) -> {
        output.writeSInt64NoTag(months);
        output.writeSInt64NoTag(days);
        output.writeSInt64NoTag(time.getSeconds());
        output.writeUInt32NoTag(time.getNano());
      }
      case List<?> list -> {
        output.writeUInt32NoTag(list.size());
        parts = list;
      }
      case Map<?, ?> map -> {
        output.writeUInt32NoTag(map.size());
        parts =
            map.entrySet().stream().flatMap(it -> Stream.of(it.getKey(), it.getValue())).toList();
      }
      default -> Invariants.check(value == Null.NULL, "only plain data is sent");
    }
    if (output.getTotalBytesWritten() / STEP_BYTES > before) {
      meter.allocate(output.getTotalBytesWritten() - (long) before * STEP_BYTES);
    }
    meter.tick(1);
    for (int i = 0; i < parts.size(); i++) {
      write(parts.get(i), output, meter);
    }
  }

  /** The caller pays for the result. */
  static Object decode(ByteString bytes, Meter meter) {
    try {
      return read(bytes.newCodedInput(), meter);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Object read(CodedInputStream input, Meter meter) throws IOException {
    meter.tick(1);
    return switch (KINDS.get(input.readUInt32())) {
      case BOOLEAN -> input.readBool();
      case INTEGER -> input.readSInt64();
      case FLOAT -> input.readDouble();
      case STRING -> input.readString();
      case BYTES -> input.readBytes();
      case DATETIME -> ZonedDateTime.parse(input.readString());
      case LOCAL_DATETIME -> LocalDateTime.parse(input.readString());
      case DATE -> LocalDate.parse(input.readString());
      case TIME -> OffsetTime.parse(input.readString());
      case LOCAL_TIME -> LocalTime.parse(input.readString());
      case DURATION ->
          new CalendarDuration(
              input.readSInt64(),
              input.readSInt64(),
              Duration.ofSeconds(input.readSInt64(), input.readUInt32()));
      case LIST -> {
        Object[] items = new Object[input.readUInt32()];
        for (int i = 0; i < items.length; i++) {
          items[i] = read(input, meter);
        }
        yield Arrays.asList(items);
      }
      case MAP -> {
        Map<Object, Object> map = new LinkedHashMap<>();
        for (int left = input.readUInt32(); left > 0; left--) {
          map.put(read(input, meter), read(input, meter));
        }
        yield map;
      }
      case NULL -> Null.NULL;
      case NODE, RELATIONSHIP, PATH -> throw new IOException("only plain data is sent");
    };
  }
}
