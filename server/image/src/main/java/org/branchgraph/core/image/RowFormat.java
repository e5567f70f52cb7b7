package org.branchgraph.core.image;

import com.google.protobuf.WireFormat;
import org.branchgraph.core.graph.Part;

/**
 * How an image stores entities. What the records of many entities have in common is stored once in
 * a chunk, as a <em>form</em>: types, names of props, stems of ids, and protobuf's framing. A row
 * has the rest, and gives back its entity's records byte for byte.
 *
 * <pre>
 * chunk  = rows(4) start of forms(4) of starts(4) of blocks(4) of omitted(4)
 *          row... form... start of a form(4)... block... omitted hash(4)...
 * block  = hash(4) start(4) of every eighth row
 * row    = length record...
 * record = number of its form, what its texts need, [stamp - the stamp before], what its fields need
 * form   = length, (2 * part + 1 if the stamp differs), text..., field...
 * </pre>
 *
 * Numbers without a size are varints, and bytes follow their length. The texts are those of the
 * record's key, and a row's first record starts with the entity's id. Before the rows lies the
 * stamp(8) from which each row's first one is counted. Rows are in the order of their hashes.
 */
final class RowFormat {
  static final int HEADER_BYTES = 5 * Integer.BYTES + Long.BYTES;
  static final int ROWS_PER_BLOCK = 8;

  /** A text or a field whose bytes are in the form. */
  static final int FIXED = 0;

  /** A text or the rest of a value, whose bytes are in the row. */
  static final int FREE = 1;

  /** A text with a stem in the form, and a decimal number in the row. */
  static final int NUMBERED = 2;

  /** A field with its tag in the form, and the rest in the row. */
  static final int TAGGED = 3;

  /** A prop. The form has its tag, its value's tag and its name's field, and the row the rest. */
  static final int PROP = 4;

  private RowFormat() {}

  /** How many texts follow the part in a record's key. */
  static int textsOf(Part part) {
    return part == Part.OUT ? 3 : part == Part.PROP ? 1 : 0;
  }

  static int tagOf(int field) {
    return field << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
  }
}
