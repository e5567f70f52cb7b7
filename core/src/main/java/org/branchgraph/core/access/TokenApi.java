package org.branchgraph.core.access;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;
import static org.branchgraph.core.runtime.Failure.Kind.NOT_FOUND;

import com.google.protobuf.Empty;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import org.branchgraph.api.CreateTokenRequest;
import org.branchgraph.api.TokenInfo;
import org.branchgraph.api.TokenList;
import org.branchgraph.api.TokenRole;
import org.branchgraph.api.TokensGrpc;
import org.branchgraph.core.api.Api;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.Table;
import org.branchgraph.core.net.Exchange;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Promise;

/** The calls with which an admin makes, lists and revokes tokens. */
public final class TokenApi {
  private static final int SECRET_BYTES = 32;
  private static final Pattern USER = Pattern.compile("[\\p{L}\\p{N}][\\p{L}\\p{N}._@+-]{0,127}");

  private static final Method<Empty, Empty> REFRESH =
      new Method<>("access.refresh", Empty.parser(), Empty.parser());

  /** A node that has been cut off for this long leads no shard whose majority is on this side. */
  private static final long SPREAD_MILLIS = 4000;

  private static final long TRY_MILLIS = 500;

  private final Rpc rpc;
  private final Catalog catalog;
  private final Clock clock;
  private final RandomGenerator secrets;

  public TokenApi(Rpc rpc, Catalog catalog, Clock clock, RandomGenerator secrets) {
    this.rpc = rpc;
    this.catalog = catalog;
    this.clock = clock;
    this.secrets = secrets;
  }

  public static void checkUser(String user) {
    if (!USER.matcher(user).matches()) {
      throw INVALID_ARGUMENT.because(
          "a user's name is up to 128 letters, digits and . _ @ + -, and starts with a letter or digit");
    }
  }

  public void register(Api api) {
    Caller.Role admin = Caller.Role.ADMIN;
    api.serve(
        TokensGrpc.getCreateTokenMethod(),
        admin,
        (caller, request, deadline) -> create(request, deadline));
    api.serve(
        TokensGrpc.getListTokensMethod(), admin, (caller, request, deadline) -> list(deadline));
    api.serve(
        TokensGrpc.getRevokeTokenMethod(),
        admin,
        (caller, request, deadline) -> {
          TokenInfo revoked = catalog.update(deadline, update -> revoke(update, request.getId()));
          spread(deadline.within(SPREAD_MILLIS));
          return revoked;
        });
    rpc.serve(
        REFRESH,
        (slot, request) -> {
          catalog.refresh(rpc.lane().deadline(TRY_MILLIS));
          return request;
        });
  }

  /** Waits until every node has the current catalog, or the time is up. */
  private void spread(Deadline deadline) {
    catalog.view().rows(Table.NODES, "").values().stream()
        .filter(node -> !node.getAbsent() && !node.getStopped())
        .map(node -> rpc.lane().start(() -> refresh(node.getAddress(), deadline)))
        .toList()
        .forEach(Promise::settle);
  }

  private void refresh(String node, Deadline deadline) {
    for (int tries = 0; ; tries++) {
      Failure failure =
          rpc.call(
                  node,
                  Exchange.CONTROL_SLOT,
                  REFRESH,
                  Empty.getDefaultInstance(),
                  deadline.within(TRY_MILLIS))
              .settle();
      if (failure == null) {
        return;
      }
      deadline.backOff(tries, failure);
    }
  }

  private TokenInfo create(CreateTokenRequest request, Deadline deadline) {
    checkUser(request.getUser());
    if (request.getRole() == TokenRole.UNRECOGNIZED) {
      throw INVALID_ARGUMENT.because("the role must be reader, writer, admin or partner");
    }
    byte[] random = new byte[SECRET_BYTES];
    secrets.nextBytes(random);
    String secret = "bg_" + Base64.getUrlEncoder().withoutPadding().encodeToString(random);
    TokenInfo info =
        catalog.update(
            deadline,
            update -> {
              removeEarlierTry(update, request.getRequestId());
              return Tokens.add(update, secret, request, clock.now());
            });
    return info.toBuilder().setSecret(secret).build();
  }

  private static void removeEarlierTry(Catalog.Update update, long requestId) {
    for (Map.Entry<String, TokenRow> token : update.rows(Tokens.TABLE, "").entrySet()) {
      if (requestId != 0 && token.getValue().getRequestId() == requestId) {
        update.remove(Tokens.TABLE, token.getKey());
      }
    }
  }

  private TokenList list(Deadline deadline) {
    List<TokenInfo> tokens =
        catalog.refresh(deadline).rows(Tokens.TABLE, "").values().stream()
            .map(TokenRow::getInfo)
            .sorted(Comparator.comparingLong(TokenInfo::getCreatedUnixMillis))
            .toList();
    return TokenList.newBuilder().addAllTokens(tokens).build();
  }

  private static TokenInfo revoke(Catalog.Update update, String id) {
    SortedMap<String, TokenRow> tokens = update.rows(Tokens.TABLE, "");
    Map.Entry<String, TokenRow> token =
        tokens.entrySet().stream()
            .filter(each -> each.getValue().getInfo().getId().equals(id))
            .findFirst()
            .orElseThrow(
                () -> NOT_FOUND.because("no token has that id; see `branchgraph token list`"));
    if (tokens.values().stream().map(TokenRow::getInfo).noneMatch(each -> isOtherAdmin(each, id))) {
      throw INVALID_ARGUMENT.because("that is the last admin token; create another one first");
    }
    TokenRow.Builder row = token.getValue().toBuilder();
    row.getInfoBuilder().setRevoked(true);
    update.put(Tokens.TABLE, token.getKey(), row.build());
    return row.getInfo();
  }

  private static boolean isOtherAdmin(TokenInfo token, String id) {
    return token.getRole() == TokenRole.ADMIN && !token.getRevoked() && !token.getId().equals(id);
  }
}
