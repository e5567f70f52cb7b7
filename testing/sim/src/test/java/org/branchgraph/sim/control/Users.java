package org.branchgraph.sim.control;

import org.branchgraph.api.CreateTokenRequest;
import org.branchgraph.api.TokenRole;
import org.branchgraph.api.TokensGrpc;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.client.SimClient;

/** Clients with tokens of their own. */
final class Users {
  private Users() {}

  static SimClient of(SimCluster cluster, String user, TokenRole role) {
    var request = CreateTokenRequest.newBuilder().setUser(user).setRole(role).build();
    String secret = cluster.client().call(TokensGrpc.getCreateTokenMethod(), request).getSecret();
    return new SimClient(cluster.world(), cluster.nodes(), secret);
  }
}
