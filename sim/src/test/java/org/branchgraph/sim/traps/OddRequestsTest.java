package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.api.ErrorCode.INVALID_ARGUMENT;
import static org.branchgraph.sim.client.ClientError.codeOf;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.Edit;
import org.branchgraph.api.Entity;
import org.branchgraph.api.ListLinks;
import org.branchgraph.api.Prop;
import org.branchgraph.api.Scan;
import org.branchgraph.api.SetProps;
import org.branchgraph.api.Value;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.junit.jupiter.api.Test;

/** Requests that no client of this release would make. */
class OddRequestsTest {
  @Test
  void aCursorThatIsCutShortIsRefusedOrGoesOnFromThere() {
    Stage.playOnce(
        stage -> {
          stage.main.write(tx -> tx.link(stage.left, "feeds", stage.right, "k", Map.of()));
          ByteString link = Keys.of(stage.left, Part.OUT, "feeds", stage.right, "k");
          for (SimBranch branch : List.of(stage.main, stage.main.fork("fork"))) {
            for (int size = 1; size <= link.size(); size++) {
              ByteString cursor = link.substring(0, size);
              Scan.Builder scan = Scan.newBuilder().setCursor(cursor);
              ListLinks.Builder links = ListLinks.newBuilder().setId(stage.left).setCursor(cursor);
              SimTransaction scanner = branch.strong();
              if (size < Keys.HASH_BYTES) {
                assertThat(codeOf(() -> scanner.scan(scan))).isEqualTo(INVALID_ARGUMENT);
              } else {
                assertThat(scanner.scan(scan)).extracting(Entity::getId).contains(stage.right);
              }
              SimTransaction lister = branch.strong();
              if (size <= Keys.partOffset(link)) {
                assertThat(codeOf(() -> lister.links(links))).isEqualTo(INVALID_ARGUMENT);
              } else {
                assertThat(lister.links(links)).hasSize(1);
              }
            }
          }
        });
  }

  @Test
  void aCursorLongerThanAnyKeyIsRefused() {
    Stage.playOnce(
        stage -> {
          ByteString start = Spans.links(stage.left, false, null).getFrom();
          ByteString cursor = start.concat(ByteString.copyFrom(new byte[1 << 16]));
          ListLinks.Builder links = ListLinks.newBuilder().setId(stage.left).setCursor(cursor);

          assertThat(codeOf(() -> stage.main.strong().links(links))).isEqualTo(INVALID_ARGUMENT);
        });
  }

  @Test
  void aValueOfAnUnknownKindIsRefusedAndRemovesNothing() {
    Stage.playOnce(
        stage -> {
          stage.main.write(tx -> tx.set(stage.left, Map.of("level", 7)));
          var field = UnknownFieldSet.Field.newBuilder().addVarint(1).build();
          var newer = UnknownFieldSet.newBuilder().addField(99, field).build();
          var prop =
              Prop.newBuilder()
                  .setName("level")
                  .setValue(Value.newBuilder().setUnknownFields(newer));
          SimTransaction writer = stage.main.weak();
          writer.edit(
              Edit.newBuilder()
                  .setSet(SetProps.newBuilder().setId(stage.left).addProps(prop))
                  .build());

          assertThat(codeOf(writer::commit)).isEqualTo(INVALID_ARGUMENT);
          assertThat(stage.level(stage.left)).isEqualTo(7);
        });
  }
}
