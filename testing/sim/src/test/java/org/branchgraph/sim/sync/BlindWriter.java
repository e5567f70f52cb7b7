package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.branchgraph.api.Chunks;
import org.branchgraph.api.Column;
import org.branchgraph.api.Edit;
import org.branchgraph.api.Entity;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.Frame;
import org.branchgraph.api.Link;
import org.branchgraph.api.MergeRequest.Side;
import org.branchgraph.api.Prop;
import org.branchgraph.api.SetProps;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Version;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimTransaction;

/**
 * Writes what it has once seen of any branch, and knows nothing of files. Whether a write of its is
 * taken or refused, all files and stores must read as before.
 */
final class BlindWriter {
  private static final String DELETE_CHUNKS =
      "MATCH (n) WHERE elementId(n) STARTS WITH '~' DETACH DELETE n";
  private static final List<String> QUERIES =
      List.of(
          "MATCH (n) SET n = {note: n.note}",
          "MATCH (n), (m) WHERE elementId(m) STARTS WITH '~' WITH n, m LIMIT 40 SET n += m",
          "MATCH ()-[r]->() DELETE r",
          "MATCH ()-[r]->() SET r.weight = 1",
          DELETE_CHUNKS);

  private final Choices choices;
  private final List<Entity> entities = new ArrayList<>();
  private final List<Link> links = new ArrayList<>();

  BlindWriter(long seed) {
    choices = new Choices(seed);
  }

  /** Returns what it has tried. */
  String write(Site site, String branch) {
    List<Link> present = new ArrayList<>();
    site.branch(branch)
        .write(
            tx -> {
              present.clear();
              tx.scan().stream()
                  .filter(each -> !each.getId().equals("root"))
                  .forEach(entities::add);
              tx.scan().forEach(each -> present.addAll(tx.linksFrom(each.getId())));
            });
    links.addAll(present);
    int dice = choices.random().nextInt(8);
    if (dice < 2 || present.isEmpty()) {
      String query = choices.pick(QUERIES);
      assertThat(ClientError.codeOf(() -> site.branch(branch).write(tx -> tx.query(query))))
          .isIn(null, query.equals(DELETE_CHUNKS) ? ErrorCode.INVALID_ARGUMENT : null);
      return query;
    } else if (dice == 2) {
      return damageAndRevert(site, branch, choices.pick(present));
    }
    Edit edit = edit(dice);
    Consumer<SimTransaction> body = tx -> tx.edit(edit);
    assertThat(ClientError.codeOf(() -> site.branch(branch).write(body)))
        .isIn(null, ErrorCode.NOT_FOUND, edit.hasSetFrame() ? null : ErrorCode.INVALID_ARGUMENT);
    return edit.toString();
  }

  private Edit edit(int dice) {
    Entity old = choices.pick(entities);
    List<Prop> hidden =
        old.getPropsList().stream().filter(prop -> Chunks.isHidden(prop.getName())).toList();
    Link link = choices.pick(links);
    Edit.Builder edit = Edit.newBuilder();
    return (switch (dice) {
          case 3 -> edit.setSetFrame(frame(old.getId(), hidden));
          case 4 -> edit.setSet(SetProps.newBuilder().setId(old.getId()).addAllProps(hidden));
          case 5 -> edit.setLink(link);
          case 6 -> edit.setUnlink(link);
          default -> edit.setDelete(link.getTarget()).setDetach(true);
        })
        .build();
  }

  private static Frame.Builder frame(String id, List<Prop> props) {
    Frame.Builder frame = Frame.newBuilder().addIds(id);
    for (Prop prop : props) {
      frame.addColumns(
          Column.newBuilder()
              .setName(prop.getName())
              .setRows(ByteString.copyFrom(new byte[Integer.BYTES]))
              .addValues(prop.getValue()));
    }
    return frame;
  }

  /** As release 0.6.0 would have let it. */
  private String damageAndRevert(Site site, String branch, Link link) {
    List<Version> records =
        Chunks.isChunk(link.getSource()) && choices.chance(0.5)
            ? List.of(Records.of(Keys.prop(link.getSource(), Chunks.PART_SIZE), ByteString.EMPTY))
            : List.of(Records.tombstone(Keys.out(link)), Records.tombstone(Keys.in(link)));
    new Commits(site).revert(branch, site.commit(branch, records), Side.NEITHER);
    return "damage and revert " + records;
  }
}
