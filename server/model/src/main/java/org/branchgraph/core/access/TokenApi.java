package org.branchgraph.core.access;

import static org.branchgraph.core.runtime.Failure.Kind.ALREADY_EXISTS;
import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;
import static org.branchgraph.core.runtime.Failure.Kind.NOT_FOUND;
import static org.branchgraph.core.runtime.Failure.Kind.OUTCOME_UNKNOWN;

import com.google.protobuf.Message;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.branchgraph.api.CreateTokenRequest;
import org.branchgraph.api.RevokeTokenRequest;
import org.branchgraph.api.Ticket;
import org.branchgraph.api.TokenInfo;
import org.branchgraph.api.TokenList;
import org.branchgraph.api.TokenRole;
import org.branchgraph.api.TokensGrpc;
import org.branchgraph.core.api.Api;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.ClientChange;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.catalog.Receipt;
import org.branchgraph.core.catalog.TokenRow;
import org.branchgraph.core.log.Replication;
import org.branchgraph.core.net.Protos;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.store.Store;

/** The calls with which an admin makes, lists and revokes tokens. */
public final class TokenApi {

  private static final Pattern USER = Pattern.compile("[\\p{L}\\p{N}][\\p{L}\\p{N}._@+-]{0,127}");

  /** A node that has been cut off for this long leads no shard whose majority is on this side. */
  private static final long ANNOUNCE_MILLIS = 4000;

  private final Catalog catalog;
  private final Clock clock;
  private final RandomGenerator secrets;
  private final Announcer announcer;

  public TokenApi(
      Rpc rpc,
      Catalog catalog,
      Clock clock,
      RandomGenerator secrets,
      Store store,
      Replication replication) {
    this.catalog = catalog;
    this.clock = clock;
    this.secrets = secrets;
    announcer = new Announcer(rpc, catalog, store, replication);
  }

  public static void checkUser(String user) {
    if (!USER.matcher(user).matches()) {
      throw INVALID_ARGUMENT.because(
          "a user's name is up to 128 letters, digits and . _ @ + -, and starts with a letter or digit");
    }
  }

  public void register(Api api) {
    Caller.Role admin = Caller.Role.ADMIN;
    api.serve(TokensGrpc.getCreateTokenMethod(), admin, this::create);
    api.serve(
        TokensGrpc.getListTokensMethod(), admin, (caller, request, deadline) -> list(deadline));
    api.serve(TokensGrpc.getRevokeTokenMethod(), admin, this::revoke);
  }

  private TokenInfo revoke(Caller caller, RevokeTokenRequest request, Deadline deadline) {
    TokenInfo revoked =
        change(caller, request, deadline, update -> markRevoked(update, request.getId()));
    Map<Boolean, List<NodeRow>> byGone =
        catalog.view().rows(CatalogTable.NODES, "").values().stream()
            .filter(node -> !node.getStopped())
            .collect(Collectors.groupingBy(node -> node.getAbsent() && servesNobodyUnheard(node)));
    List<NodeRow> gone = new ArrayList<>(byGone.getOrDefault(true, List.of()));
    List<NodeRow> unheard = new ArrayList<>();
    for (NodeRow silent :
        announcer.announce(
            byGone.getOrDefault(false, List.of()), deadline.within(ANNOUNCE_MILLIS))) {
      (servesNobodyUnheard(silent) ? gone : unheard).add(silent);
    }
    if (!unheard.isEmpty()) {
      throw OUTCOME_UNKNOWN.because(
          "token %s is revoked, but these nodes have not heard, and may still accept it: %s. Revoke it again when they are back, or run `branchgraph retire NODE --lost` for those that are gone for good"
              .formatted(revoked.getId(), String.join(", ", names(unheard))));
    }
    return revoked.toBuilder().addAllRetiredUnheard(names(gone)).build();
  }

  /**
   * One that was retired while cut off does not know it, and serves on. Before the catalog records
   * which is which, the retirement of a silent node counts as the word that it is gone.
   */
  private boolean servesNobodyUnheard(NodeRow node) {
    if (ClusterVersion.isInForce(ClusterVersion.SINCE_0_5_0, catalog.view())) {
      return node.getRetiring() && (node.getLost() || node.getKnowsRetired());
    }
    return node.getRetiring()
        && (node.getAbsent()
            || catalog.view().shards().stream()
                .flatMap(shard -> shard.getMembersList().stream())
                .noneMatch(member -> member.getNode().equals(node.getAddress())));
  }

  private static List<String> names(List<NodeRow> nodes) {
    return nodes.stream().map(NodeRow::getName).toList();
  }

  private TokenInfo change(
      Caller caller, Message request, Deadline deadline, Function<Catalog.Update, TokenInfo> body) {
    Receipt receipt =
        ClientChange.of(caller.token(), request, catalog, clock, deadline)
            .make(update -> Receipt.newBuilder().setReply(body.apply(update).toByteString()));
    return Protos.parse(TokenInfo.parser(), receipt.getReply());
  }

  private TokenInfo create(Caller caller, CreateTokenRequest request, Deadline deadline) {
    checkUser(request.getUser());
    if (request.getRole() == TokenRole.UNRECOGNIZED) {
      throw INVALID_ARGUMENT.because("the role must be reader, writer, admin or partner");
    } else if (request.getRole() == TokenRole.PARTNER && request.getUser().contains("@")) {
      throw INVALID_ARGUMENT.because(
          "a partner's name starts the names of its mirrors, which may hold no '@'; write it with a '.' instead");
    }
    String secret = secretFrom(request.getTicket());
    TokenInfo info =
        change(
            caller, request, deadline, update -> Tokens.add(update, secret, request, clock.now()));
    if (!Tokens.hash(secret).startsWith(info.getId())) {
      throw ALREADY_EXISTS.because(
          "this request has made token %s under another ticket, so its secret cannot be shown again; revoke it, and create another"
              .formatted(info.getId()));
    }
    return info.toBuilder().setSecret(secret).build();
  }

  private String secretFrom(Ticket ticket) {
    byte[] seed = ticket.getSeed().toByteArray();
    if (seed.length != Tokens.SEED_BYTES) {
      seed = new byte[Tokens.SEED_BYTES];
      secrets.nextBytes(seed);
    }
    return "bg_" + Base64.getUrlEncoder().withoutPadding().encodeToString(seed);
  }

  private TokenList list(Deadline deadline) {
    List<TokenInfo> tokens =
        catalog.refresh(deadline).rows(CatalogTable.TOKENS, "").values().stream()
            .map(TokenRow::getInfo)
            .sorted(Comparator.comparingLong(TokenInfo::getCreatedUnixMillis))
            .toList();
    return TokenList.newBuilder().addAllTokens(tokens).build();
  }

  private static TokenInfo markRevoked(Catalog.Update update, String id) {
    SortedMap<String, TokenRow> tokens = update.rows(CatalogTable.TOKENS, "");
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
    update.put(CatalogTable.TOKENS, token.getKey(), row.build());
    return row.getInfo();
  }

  private static boolean isOtherAdmin(TokenInfo token, String id) {
    return token.getRole() == TokenRole.ADMIN && !token.getRevoked() && !token.getId().equals(id);
  }
}
