package org.branchgraph.core.transaction.plan;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.branchgraph.api.Condition;
import org.branchgraph.api.Edit;
import org.branchgraph.api.Prop;
import org.branchgraph.api.Value;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Values;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.shard.PropOperation;
import org.branchgraph.core.view.SpanReader;

/**
 * The conditions and adds of one commit that the shards' leaders work out, so that the gateway
 * reads nothing that could change before the commit.
 */
public final class PropOperations {

  /** By entity, and then by prop. */
  private final Map<String, Map<String, PropOperation.Builder>> operations = new TreeMap<>();

  private final Set<String> replacedEntities = new HashSet<>();
  private final Set<ByteString> replacedProps = new HashSet<>();
  private final Set<String> addedTo = new HashSet<>();

  private final boolean adding;
  private final RequestBudget requestBudget;

  /**
   * @param adding whether to take on adds at all
   */
  public PropOperations(List<WritePlan.Step> steps, boolean adding, RequestBudget requestBudget) {
    this.adding = adding;
    this.requestBudget = requestBudget;
    for (WritePlan.Step step : steps) {
      requestBudget.step(0);
      switch (step) {
        case WritePlan.EditStep made -> noteReplaced(made.edit());
        case WritePlan.PackedRow row -> noteReplaced(row.edit());
        case WritePlan.RawWrite(Version version) ->
            replacedEntities.add(Keys.entity(version.getKey()));
      }
    }
  }

  public static boolean areAmong(List<WritePlan.Step> steps) {
    for (int i = 0; i < steps.size(); i++) {
      if (steps.get(i) instanceof WritePlan.UserEdit(Edit edit)
          && (edit.hasAdd() || edit.hasRequire())) {
        return true;
      }
    }
    return false;
  }

  private void noteReplaced(Edit edit) {
    switch (edit.getKindCase()) {
      case CREATE -> replacedEntities.add(edit.getCreate().getId());
      case PUT -> noteReplaced(edit.getPut().getId(), edit.getPut().getPropsList());
      case DELETE -> replacedEntities.add(edit.getDelete());
      case CHUNKS -> replacedEntities.add(edit.getChunks().getId());
      case SET -> noteReplaced(edit.getSet().getId(), edit.getSet().getPropsList());
      default -> {}
    }
  }

  private void noteReplaced(String id, List<Prop> props) {
    for (Prop prop : props) {
      ByteString key = Keys.prop(id, prop.getName());
      requestBudget.take(Weights.ENTRY + key.size());
      requestBudget.step(0);
      replacedProps.add(key);
    }
  }

  /** A leader can add only to a prop that the commit changes in no other way. */
  boolean canAdd(String id, String prop) {
    return adding
        && !replacedEntities.contains(id)
        && (replacedProps.isEmpty() || !replacedProps.contains(Keys.prop(id, prop)));
  }

  void add(String id, Prop amount) {
    addedTo.add(id);
    of(id, amount.getName()).addAmounts(amount.getValue());
  }

  boolean addsTo(String id) {
    return addedTo.contains(id);
  }

  void require(Condition condition) {
    of(condition.getId(), condition.getProp()).addConditions(condition);
  }

  private PropOperation.Builder of(String id, String prop) {
    requestBudget.take(3L * Weights.ENTRY + id.length() + prop.length());
    requestBudget.step(0);
    return operations
        .computeIfAbsent(id, unused -> new TreeMap<>())
        .computeIfAbsent(prop, unused -> PropOperation.newBuilder().setKey(Keys.prop(id, prop)));
  }

  /** Each with the values that the branch inherits, which the leader does not hold. */
  List<PropOperation> build(RecordSource inherited) {
    List<String> ids = List.copyOf(operations.keySet());
    SpanReader reader =
        new SpanReader(
            Lists.transform(ids, id -> Spans.entity(id, Part.HEADER, Part.PROP)), inherited::read);
    List<PropOperation> built = new ArrayList<>();
    for (Map<String, PropOperation.Builder> byProp : operations.values()) {
      reader.next((span, page) -> Pages.versions(page).forEach(record -> inherit(record, byProp)));
      for (PropOperation.Builder operation : byProp.values()) {
        requestBudget.step(0);
        built.add(operation.build());
      }
    }
    return built;
  }

  private void inherit(Version record, Map<String, PropOperation.Builder> byProp) {
    requestBudget.step(record.getValue().size());
    boolean header = Keys.part(record.getKey()) == Part.HEADER;
    Map<String, ByteString> values =
        header
            ? Records.createdProps(record.getValue())
            : Map.of(Keys.rest(record.getKey()).getFirst(), record.getValue());
    values.forEach(
        (name, value) -> {
          PropOperation.Builder operation = byProp.get(name);
          if (operation != null && header) {
            operation.setInheritedHeader(brief(value, operation));
          } else if (operation != null) {
            operation.setInheritedRecord(brief(value, operation));
          }
        });
  }

  /** A value may be huge. This one has the same effect, and is no larger than the conditions. */
  private static Value brief(ByteString encoded, PropOperation.Builder operation) {
    Value value = Values.decodeFor(operation.getConditionsList(), encoded);
    boolean matters =
        Values.isNumber(value)
            || Values.isMissing(value)
            || operation.getConditionsList().stream()
                .anyMatch(condition -> Values.satisfies(value, condition));
    return matters ? value : Values.OTHER;
  }
}
