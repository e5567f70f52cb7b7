package org.branchgraph.core.sync.backup;

import java.util.List;
import org.branchgraph.api.NamedSnapshot;

/**
 * What a backup or a sync is to bring.
 *
 * @param stamp that of its barrier, which a branch that is being loaded stays below; 0 if all are
 *     mirrors, whose stamps are another cluster's
 */
public record Goals(List<NamedSnapshot> snapshots, long stamp) {}
