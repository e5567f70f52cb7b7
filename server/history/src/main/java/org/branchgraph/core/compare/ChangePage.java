package org.branchgraph.core.compare;

import com.google.protobuf.ByteString;
import java.util.List;

/**
 * The first changes of a span in key order, and the key to go on from, empty at its end.
 *
 * @param lastCommit the newest stamp that the later view has among the records that were compared,
 *     equal ones included; 0 if none
 */
public record ChangePage(List<RecordChange> list, ByteString resume, long lastCommit) {}
