package org.branchgraph.client;

import java.util.Map;
import org.branchgraph.api.TableRow;

/**
 * One entity on one branch, from {@link Database#table}.
 *
 * @param found false if the branch has no such entity
 */
public record Row(String branch, long stamp, String id, boolean found, Map<String, Object> props) {
  static Row of(TableRow row) {
    return new Row(
        row.getBranch(),
        row.getStamp(),
        row.getId(),
        row.getFound(),
        Values.decode(row.getPropsList()));
  }
}
