package org.branchgraph.files;

import static org.branchgraph.files.BadValue.quote;

import com.google.common.base.Utf8;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.branchgraph.api.Prop;
import org.branchgraph.api.Value;
import org.branchgraph.client.InvalidArgumentException;
import org.branchgraph.client.Values;
import org.branchgraph.files.Column.Role;
import org.jspecify.annotations.Nullable;

/** One entity or link, from a file of any format, checked against the store's limits. */
final class Row {
  private static final int NAME_BYTES_MAX = 512;

  final long line;
  final List<Prop> props = new ArrayList<>();
  ByteString content = ByteString.EMPTY;
  boolean kept;
  @Nullable String id;
  @Nullable String type;
  @Nullable String source;
  @Nullable String target;
  @Nullable String key;

  Row(long line) {
    this.line = line;
  }

  /** About how much memory its data takes. */
  long bytes() {
    long bytes = content.size();
    for (Prop prop : props) {
      bytes += prop.getValue().getSerializedSize();
    }
    return bytes;
  }

  /** Takes a value from a format that has types of its own. */
  void set(Column column, Value value, List<String> nulls) {
    if (column.role() == Role.IGNORED || value.getKindCase() == Value.KindCase.KIND_NOT_SET) {
      return;
    }
    if (column.role() == Role.PROP) {
      if (!value.hasText() || !isNullProp(value.getText(), nulls)) {
        addProp(column.name(), value);
      }
    } else if (!(value.hasReal() && Double.isNaN(value.getReal()))) {
      setName(column, asName(value), nulls);
    }
  }

  /** Takes an id, a type or a key. */
  void setName(Column column, String text, List<String> nulls) {
    boolean end = column.role() == Role.SOURCE || column.role() == Role.TARGET;
    if (end && (text.isEmpty() || nulls.contains(text))) {
      return;
    }
    String name = checkedName(column.space().isEmpty() ? text : column.space() + text);
    switch (column.role()) {
      case ID -> id = text.isEmpty() ? null : name;
      case TYPE -> type = type == null ? name : checkedName(type + ";" + name);
      case SOURCE -> source = name;
      case TARGET -> target = name;
      case KEY -> key = name;
      case PROP, IGNORED -> throw new IllegalArgumentException(column + " holds no names");
    }
    if (!column.name().isEmpty()) {
      addProp(column.name(), Value.newBuilder().setText(text).build());
    }
  }

  void addProp(String name, Value value) {
    if (name.isEmpty()) {
      throw new BadValue("a column that holds data has no name; give it one");
    }
    checkUnicode(value);
    props.add(Prop.newBuilder().setName(checkedName(name)).setValue(value).build());
  }

  /** River tables write 0 for "no reach", but in a prop it is a quantity like any other. */
  static boolean isNullProp(String cell, List<String> nulls) {
    return nulls.contains(cell) && !cell.equals("0");
  }

  /** Data frames turn a column of integers into doubles once it has a gap. */
  private static String asName(Value value) {
    if (value.hasText()) {
      return value.getText();
    }
    if (value.hasInteger()) {
      return Long.toString(value.getInteger());
    }
    if (value.hasReal() && value.getReal() % 1 == 0 && Math.abs(value.getReal()) < 0x1p53) {
      return Long.toString((long) value.getReal());
    }
    throw new BadValue(
        "%s is no id, type or key; use text or a whole number",
        quote(String.valueOf(Values.decode(value))));
  }

  static String checkedName(String name) {
    checkUnicode(name);
    if (name.length() > NAME_BYTES_MAX / 3 && Utf8.encodedLength(name) > NAME_BYTES_MAX) {
      throw new BadValue("%s is longer than the 512 bytes that a name may have", quote(name));
    }
    return name;
  }

  private static void checkUnicode(Value value) {
    if (value.hasText()) {
      checkUnicode(value.getText());
    } else if (value.hasList()) {
      value.getList().getValuesList().forEach(Row::checkUnicode);
    }
  }

  /** {@link InputFile} turns bytes that are no text into a lone surrogate. */
  static void checkUnicode(String text) {
    try {
      Values.text("a cell", text);
    } catch (InvalidArgumentException e) {
      throw new BadValue(
          "%s is not valid text; save the file as UTF-8, or name its encoding with --encoding",
          quote(text));
    }
  }
}
