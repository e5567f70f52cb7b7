package org.branchgraph.files;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.List;
import org.branchgraph.api.Prop;
import org.branchgraph.api.Value;
import org.branchgraph.api.ValueList;
import org.branchgraph.client.Link;
import org.branchgraph.client.Values;
import org.branchgraph.files.ImportOptions.DecimalMark;
import org.jspecify.annotations.Nullable;

/**
 * The keys of links whose rows give none. A key is a hash of what the props say, however they are
 * spelled and whatever type their columns got, and for a repeated row a count.
 */
final class LinkKeys {
  private static final HashFunction HASH = Hashing.farmHashFingerprint64();

  /** For the link of a row that is an entity too, and for one without props. */
  static final String PLAIN = "0";

  private LinkKeys() {}

  /** A sum, so that the order of the columns does not matter. */
  static long hash(List<Prop> props) {
    long sum = 0;
    for (Prop prop : props) {
      sum += HASH.hashBytes(prop.toByteArray()).asLong();
    }
    return sum;
  }

  static String of(List<Prop> props) {
    List<Prop> meanings = new ArrayList<>(props.size());
    for (Prop prop : props) {
      Value meaning = meaning(prop.getValue());
      if (meaning.getKindCase() != Value.KindCase.KIND_NOT_SET) {
        meanings.add(
            meaning.equals(prop.getValue()) ? prop : prop.toBuilder().setValue(meaning).build());
      }
    }
    return Long.toHexString(hash(meanings));
  }

  /** The key for a row, if so many said the same before. */
  static String repeated(String key, int earlier) {
    return key + "-" + earlier;
  }

  /**
   * The key that a link's row would get now, or null if no import made its key. Links that are
   * stored may have a hash of their props' exact types.
   */
  static @Nullable String renewed(Link link) {
    if (attaches(link)) {
      return null;
    }
    String key = link.key();
    List<Prop> props = Values.encode(link.props());
    String hash = key.replaceFirst("-\\d+$", "");
    String now = of(props);
    boolean made =
        hash.equals(PLAIN) || hash.equals(now) || hash.equals(Long.toHexString(hash(props)));
    return made ? now + key.substring(hash.length()) : null;
  }

  /** The links that attach an import to root belong to no table. */
  static boolean attaches(Link link) {
    return link.source().equals(Outline.ROOT)
        && link.type().equals("contains")
        && link.props().isEmpty();
  }

  /** One value for 1, 1.0 and "1", and none for a gap. */
  static Value meaning(Value value) {
    return switch (value.getKindCase()) {
      case REAL -> number(value);
      case TEXT -> text(value);
      case LIST -> {
        var list = ValueList.newBuilder();
        value.getList().getValuesList().forEach(item -> list.addValues(meaning(item)));
        yield Value.newBuilder().setList(list).build();
      }
      default -> value;
    };
  }

  private static Value number(Value value) {
    double real = value.getReal();
    if (Double.isNaN(real)) {
      return Value.getDefaultInstance();
    }
    boolean whole = real == Math.rint(real) && Math.abs(real) < 0x1p63;
    return whole ? Value.newBuilder().setInteger((long) real).build() : value;
  }

  private static Value text(Value value) {
    String text = value.getText();
    return switch (Numerals.shape(text)) {
      case INTEGER, LARGE_INTEGER -> CellType.INTEGER.parse(text, DecimalMark.POINT);
      case POINT, POINT_OR_THOUSANDS, EXPONENT, NON_FINITE ->
          number(CellType.REAL.parse(text, DecimalMark.POINT));
      case FLAG -> CellType.FLAG.parse(text, null);
      case GAP -> Value.getDefaultInstance();
      default -> value;
    };
  }
}
