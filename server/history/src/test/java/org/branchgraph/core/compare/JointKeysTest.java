package org.branchgraph.core.compare;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Spans;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class JointKeysTest {
  private final Random random = new Random(1);

  @Test
  void eachKeyIsReadOnceInOrderAndEachCallerGetsItsOwn() {
    List<List<ByteString>> wanted =
        Stream.generate(() -> Stream.generate(this::anyKey).limit(200).toList()).limit(9).toList();

    JointKeys joint = new JointKeys(wanted);

    assertThat(joint.distinct()).doesNotHaveDuplicates().isSortedAccordingTo(Spans.ORDER);
    List<@Nullable ByteString> keysAsValues = new ArrayList<>(joint.distinct());
    wanted.forEach(keys -> assertThat(joint.pick(keys, keysAsValues)).isEqualTo(keys));
  }

  private ByteString anyKey() {
    return Keys.prop("e" + random.nextInt(50), "p" + random.nextInt(20));
  }
}
