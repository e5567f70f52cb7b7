package org.branchgraph.core.graph;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.branchgraph.api.Chunks;
import org.branchgraph.api.Column;
import org.branchgraph.api.Edit;
import org.branchgraph.api.Frame;
import org.branchgraph.api.Prop;
import org.branchgraph.api.SetProps;
import org.branchgraph.api.Value;

/** Takes a frame of props apart into the edits that it stands for, one for each row. */
public final class FrameEdits {
  /** What a prop takes in an edit beyond its name and its value's own bytes, at least. */
  private static final int PROP_FRAMING_BYTES = 6;

  private FrameEdits() {}

  /** The edits, with each frame replaced by its rows. */
  public static List<Edit> expand(List<Edit> edits) {
    int rows = 0;
    long bytes = 0;
    for (Edit edit : edits) {
      if (edit.hasSetFrame()) {
        rows += edit.getSetFrame().getIdsCount();
        bytes +=
            edit.getSetFrame().getColumnsList().stream().mapToLong(FrameEdits::leastBytes).sum();
      }
    }
    if (rows == 0) {
      return edits;
    }
    // A name is sent once and held for each row, so the limits must be checked beforehand.
    Limits.checkTransaction(rows, bytes);
    List<Edit> expanded = new ArrayList<>(edits.size() + rows);
    for (Edit edit : edits) {
      expanded.addAll(edit.hasSetFrame() ? rows(edit.getSetFrame()) : List.of(edit));
    }
    return expanded;
  }

  private static long leastBytes(Column column) {
    return (long) cells(column) * (column.getName().length() + PROP_FRAMING_BYTES);
  }

  private static int cells(Column column) {
    return column.getRows().size() / Integer.BYTES;
  }

  private static List<Edit> rows(Frame frame) {
    List<SetProps.Builder> sets =
        frame.getIdsList().stream().map(id -> SetProps.newBuilder().setId(id)).toList();
    for (Column column : frame.getColumnsList()) {
      ByteBuffer rows = packed(column.getRows());
      IntFunction<Value> values = values(column);
      boolean isHidden = Chunks.isHidden(column.getName());
      for (int cell = 0; cell < cells(column); cell++) {
        int row = rows.getInt();
        if (row < 0 || row >= sets.size()) {
          throw INVALID_ARGUMENT.because("a frame's column names a row that has no id");
        }
        // What a frame has read of files and stores may be out of date, and was never the user's.
        if (!isHidden && !Chunks.isChunk(sets.get(row).getId())) {
          sets.get(row)
              .addProps(Prop.newBuilder().setName(column.getName()).setValue(values.apply(cell)));
        }
      }
    }
    return sets.stream().map(set -> Edit.newBuilder().setSet(set).build()).toList();
  }

  private static IntFunction<Value> values(Column column) {
    int cells = cells(column);
    ByteBuffer integers = packed(column.getIntegers());
    ByteBuffer reals = packed(column.getReals());
    int given =
        column.getFlags().size()
            + Math.ceilDiv(integers.remaining(), Long.BYTES)
            + Math.ceilDiv(reals.remaining(), Double.BYTES)
            + column.getTextsCount()
            + column.getValuesCount();
    if (column.getRows().size() % Integer.BYTES == 0 && (given == 0 || given == cells)) {
      if (given == 0) {
        return cell -> Value.getDefaultInstance();
      } else if (column.getFlags().size() == cells) {
        return cell -> Value.newBuilder().setFlag(column.getFlags().byteAt(cell) != 0).build();
      } else if (integers.remaining() == cells * Long.BYTES) {
        return cell -> Value.newBuilder().setInteger(integers.getLong(cell * Long.BYTES)).build();
      } else if (reals.remaining() == cells * Double.BYTES) {
        return cell -> Value.newBuilder().setReal(reals.getDouble(cell * Double.BYTES)).build();
      } else if (column.getTextsCount() == cells) {
        return cell -> Value.newBuilder().setText(column.getTexts(cell)).build();
      } else if (column.getValuesCount() == cells) {
        return column::getValues;
      }
    }
    throw INVALID_ARGUMENT.because(
        "a frame's column needs a value for each of its rows, all in one field, or else none");
  }

  private static ByteBuffer packed(ByteString bytes) {
    return bytes.asReadOnlyByteBuffer().slice().order(LITTLE_ENDIAN);
  }
}
