package org.branchgraph.client;

import java.util.LinkedHashMap;
import java.util.Map;
import org.branchgraph.api.LabelSet;
import org.branchgraph.api.SetLabelsRequest;
import org.jspecify.annotations.Nullable;

/** Branches' labels in requests. */
final class Labels {
  private Labels() {}

  static SetLabelsRequest change(String branch, Map<String, ? extends @Nullable String> labels) {
    var request = SetLabelsRequest.newBuilder().setBranch(branch);
    labels.forEach(
        (name, value) -> {
          if (value == null) {
            request.addRemove(Values.text("a label's name", name));
          } else {
            request.putSet(Values.text("a label's name", name), Values.text("a label", value));
          }
        });
    return request.build();
  }

  /** Leaves out the forks that get none. */
  static Map<String, LabelSet> ofForks(Map<String, Map<String, String>> labels) {
    Map<String, LabelSet> sets = new LinkedHashMap<>();
    labels.forEach(
        (fork, its) -> {
          if (!its.isEmpty()) {
            sets.put(fork, LabelSet.newBuilder().putAllLabels(change("", its).getSetMap()).build());
          }
        });
    return sets;
  }

  /** The branch must come from a listing with labels. */
  static boolean include(Branch branch, Map<String, String> wanted) {
    return branch.info().getLabelsMap().entrySet().containsAll(wanted.entrySet());
  }
}
