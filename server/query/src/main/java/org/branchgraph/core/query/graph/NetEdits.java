package org.branchgraph.core.query.graph;

import static org.branchgraph.core.query.value.Null.NULL;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.branchgraph.api.Edit;
import org.branchgraph.api.Entity;
import org.branchgraph.api.SetProps;
import org.branchgraph.core.query.value.Meter;
import org.branchgraph.core.query.value.NodeValue;
import org.branchgraph.core.query.value.Relationship;
import org.branchgraph.core.transaction.plan.WritePlan;

/** Turns a query's changes into edits, in an order in which each finds what it needs. */
final class NetEdits {
  private final EditedGraph graph;
  private final Meter meter;
  private final boolean checksReads;
  private final List<WritePlan.EditStep> edits = new ArrayList<>();

  NetEdits(EditedGraph graph, Meter meter, boolean checksReads) {
    this.checksReads = checksReads;
    this.graph = graph;
    this.meter = meter;
  }

  List<WritePlan.EditStep> of(
      Map<NodeValue, NodeChange> nodes, Map<Relationship, LinkChange> links) {
    links.forEach(
        (link, change) -> {
          if (change.deletesStored) {
            add(Edit.newBuilder().setUnlink(link.name()));
          }
        });
    // A plain delete may rely on a detaching one to remove a link between the two.
    for (boolean detach : new boolean[] {true, false}) {
      nodes.forEach(
          (node, change) -> {
            if (change.deletesStored && change.detachesStored == detach) {
              add(Edit.newBuilder().setDelete(node.id()).setDetach(detach));
            }
          });
    }
    Maps.filterValues(nodes, change -> change.exists).forEach(this::write);
    links.forEach(
        (link, change) -> {
          if (change.props != null && !graph.isDeleted(link)) {
            write(link, change, change.props);
          }
        });
    return edits;
  }

  /** A link is one record, so one that is written from a stale read would undo others' props. */
  private void write(Relationship link, LinkChange change, Map<String, Object> props) {
    if (checksReads || (change.created && !change.keyed)) {
      add(linking(link, props));
      return;
    }
    Map<String, Object> given =
        change.created
            ? props
            : Maps.asMap(change.assigned.keySet(), name -> props.getOrDefault(name, NULL));
    meter.allocateItems(8);
    edits.add(new WritePlan.LinkUpdate(linking(link, given).build(), change.created));
  }

  private Edit.Builder linking(Relationship link, Map<String, Object> props) {
    return Edit.newBuilder().setLink(link.name().addAllProps(Props.encode(props, meter)));
  }

  private void write(NodeValue node, NodeChange change) {
    Entity.Builder entity =
        Entity.newBuilder().setId(node.id()).setType(Objects.requireNonNullElse(change.type, ""));
    if (change.created) {
      Map<String, Object> props = Maps.filterValues(change.props, value -> value != NULL);
      add(
          Edit.newBuilder()
              .setCreate(entity.setKept(true).addAllProps(Props.encode(props, meter))));
      return;
    }
    // Also without props, since a put alone would bring back an entity that another has deleted.
    add(
        Edit.newBuilder()
            .setSet(
                SetProps.newBuilder()
                    .setId(node.id())
                    .addAllProps(Props.encode(change.props, meter))));
    if (change.type != null) {
      add(Edit.newBuilder().setPut(entity).setSetsType(true));
    }
  }

  private void add(Edit.Builder edit) {
    meter.allocateItems(8);
    edits.add(new WritePlan.UserEdit(edit.build()));
  }
}
