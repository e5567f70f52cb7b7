package org.branchgraph.sim.client;

import java.util.List;
import org.branchgraph.api.CreateTokenRequest;
import org.branchgraph.api.RevokeTokenRequest;
import org.branchgraph.api.TokenInfo;
import org.branchgraph.api.TokenRole;
import org.branchgraph.api.TokensGrpc;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.sim.SimNode;

/** A token that an admin has issued. */
public record SimUser(SimClient admin, TokenInfo token) {
  public static SimUser create(SimClient admin, String name, TokenRole role) {
    CreateTokenRequest request =
        CreateTokenRequest.newBuilder().setUser(name).setRole(role).build();
    return new SimUser(admin, admin.call(TokensGrpc.getCreateTokenMethod(), request));
  }

  /** A new client with this token. */
  public SimClient via(List<? extends Server> servers) {
    return new SimClient(admin.world(), servers, token.getSecret());
  }

  /** By that node's copy of the catalog. */
  public boolean isRevokedOn(SimNode node) {
    return node
        .gateway()
        .catalog()
        .view()
        .rows(CatalogTable.TOKENS, token.getId())
        .values()
        .stream()
        .anyMatch(row -> row.getInfo().getRevoked());
  }

  public void revoke() {
    admin.call(
        TokensGrpc.getRevokeTokenMethod(),
        RevokeTokenRequest.newBuilder().setId(token.getId()).build());
  }
}
