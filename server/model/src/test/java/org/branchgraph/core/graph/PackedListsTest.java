package org.branchgraph.core.graph;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.branchgraph.api.Value;
import org.branchgraph.api.ValueList;
import org.junit.jupiter.api.Test;

class PackedListsTest {
  @Test
  void aPackedListIsEncodedAsADecodedOneIs() {
    Value text = Value.newBuilder().setText("Rhône").build();
    Value zero = Value.newBuilder().setInteger(0).build();
    for (Value list : List.of(list(), list(zero), list(text, Values.real(-0.0), zero))) {
      Value packed = PackedLists.decode(list.toByteString());

      assertThat(packed.toByteString()).isEqualTo(list.toByteString());
      assertThat(PackedLists.elements(packed).toList()).isEqualTo(list.getList().getValuesList());
      assertThat(Values.isMissing(packed)).isFalse();
    }
  }

  @Test
  void listsThatDifferOnlyInTheBitsOfANanAreEqual() {
    Value other = Values.real(Double.longBitsToDouble(0xfff8_0000_0000_0001L));

    assertThat(PackedLists.decode(list(other).toByteString()))
        .isEqualTo(PackedLists.decode(list(Values.real(Double.NaN)).toByteString()))
        .isNotEqualTo(PackedLists.decode(list(Values.real(0)).toByteString()));
  }

  private static Value list(Value... elements) {
    return Value.newBuilder()
        .setList(ValueList.newBuilder().addAllValues(List.of(elements)))
        .build();
  }
}
