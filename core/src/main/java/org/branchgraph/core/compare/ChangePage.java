package org.branchgraph.core.compare;

import com.google.protobuf.ByteString;
import java.util.List;

/** The first changes of a span in key order, and the key to go on from, empty at its end. */
public record ChangePage(List<Change> list, ByteString resume) {}
