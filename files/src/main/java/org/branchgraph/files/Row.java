package org.branchgraph.files;

import static org.branchgraph.files.BadValue.quote;

import com.google.common.base.Utf8;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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

  /** Whether a plain column gave the type, which may not have been meant for that. */
  boolean typeIsPlain;

  /** The prop that names the other end of the entity's own link, in a table of both. */
  @Nullable Column farEnd;

  private final InputFile file;

  Row(long line, InputFile file) {
    this.line = line;
    this.file = file;
  }

  /** About how much memory its data takes. */
  long bytes() {
    long bytes = content.size();
    for (Prop prop : props) {
      bytes += prop.getValue().getSerializedSize();
    }
    return bytes;
  }

  /** Whether the row has a value of its own for a column. */
  boolean has(Column column) {
    return column.role() == Role.TYPE
        ? type != null
        : props.stream().anyMatch(prop -> prop.getName().equals(column.name()));
  }

  /** Takes a value from a format that has types of its own. */
  void set(Column column, Value value) {
    boolean empty = value.getKindCase() == Value.KindCase.KIND_NOT_SET;
    if (column.role() == Role.PROP) {
      boolean none = empty || file.nulls().isProp(value);
      setProp(column, none ? null : column.type() == CellType.TEXT ? asText(value) : value);
    } else if (column.role() != Role.IGNORED
        && !empty
        && !(value.hasReal() && Double.isNaN(value.getReal()))
        && !(column.role().isEnd() && file.nulls().isProp(value))) {
      setName(column, asName(value));
    }
  }

  /** Takes an id, a type or a key. */
  void setName(Column column, String text) {
    if (column.role().isEnd() && (text.isEmpty() || file.nulls().isEnd(text))) {
      return;
    }
    String name = checkedName(column.space().isEmpty() ? text : column.space() + text);
    switch (column.role()) {
      case ID -> id = text.isEmpty() ? null : name;
      case TYPE -> {
        typeIsPlain = !file.nulls().isProp(text);
        type = typeIsPlain ? name : type;
      }
      case LABEL -> addLabels(name);
      case SOURCE -> source = name;
      case TARGET -> target = name;
      case KEY -> key = name;
      case PROP, IGNORED -> throw new IllegalArgumentException(column + " holds no names");
    }
    if (!column.label().isEmpty()) {
      addLabels(column.label());
    }
    if (!column.name().isEmpty()) {
      addProp(
          column.name(),
          Objects.requireNonNullElse(column.type(), CellType.TEXT).parse(text, null));
    }
  }

  /**
   * Takes a prop, or null for an empty cell. That leaves what the entity has, unless the row
   * replaces it, or the prop would go on naming a link that is gone.
   */
  void setProp(Column column, @Nullable Value value) {
    if (column.farEnd() != null) {
      farEnd = column;
    }
    if (value != null) {
      addProp(column.name(), value);
    } else if (file.kind() == Kind.ENTITIES
        && !column.name().isEmpty()
        && (column.farEnd() != null || file.options().existing.replaces())) {
      addProp(column.name(), Value.getDefaultInstance());
    }
  }

  private void addProp(String name, Value value) {
    if (name.isEmpty()) {
      throw new BadValue(
          "a column that holds data has no name; give it one, or pass its number to --rename or --ignore-column");
    }
    checkUnicode(value);
    props.add(Prop.newBuilder().setName(checkedName(name)).setValue(value).build());
  }

  private void addLabels(String labels) {
    if (type == null || (";" + labels + ";").contains(";" + type + ";")) {
      type = labels;
    } else if (!(";" + type + ";").contains(";" + labels + ";")) {
      type = checkedName(type + ";" + labels);
    }
  }

  private static Value asText(Value value) {
    return value.hasText() || value.hasList() || value.hasData()
        ? value
        : Value.newBuilder().setText(String.valueOf(Values.decode(value))).build();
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
