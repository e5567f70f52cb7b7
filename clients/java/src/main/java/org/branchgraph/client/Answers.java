package org.branchgraph.client;

import java.util.ArrayList;
import java.util.List;
import org.branchgraph.api.Problem;
import org.branchgraph.api.ShutOutNodes;
import org.jspecify.annotations.Nullable;

/** The API's {@code Replies}: one message from a node. */
final class Answers {
  final List<Answer> all = new ArrayList<>();
  List<String> nodes = List.of();
  List<String> partners = List.of();
  @Nullable ShutOutNodes shutOut;
  @Nullable Problem end;
  long now;
  int queuedMillis;
  boolean draining;
  boolean cutOff;
  boolean cold;
}
