package org.branchgraph.core.image;

/** All of an entity's links that have one type and one far end. */
record Edge(String type, SplitId far) {}
