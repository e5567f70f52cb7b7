package org.branchgraph.server.bolt;

import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.branchgraph.core.node.Frontend;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.transport.Lobby;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One client's socket, with threads that read its requests, answer them, and keep it alive. */
final class Connection {
  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
  private static final int STRANGERS_MESSAGE_BYTES_MAX = 16 << 10;
  private static final int MESSAGE_BYTES_MAX = 64 << 20;
  private static final int READ_AHEAD = 16;
  private static final Duration SIGN_IN_TIME = Duration.ofSeconds(30);

  /**
   * @param request throws the {@link BoltFailure} of a message that could not be read
   */
  private record Arrival(Supplier<BoltRequest> request, Account memory, CountDownLatch answered) {}

  private static final Arrival END =
      new Arrival(
          () -> new BoltRequest(BoltRequest.GOODBYE, List.of()),
          Account.UNMETERED,
          new CountDownLatch(1));

  private final Socket socket;
  private final BoltServer.Setting setting;
  private final Lobby<Connection> lobby;
  private final BlockingQueue<Arrival> arrivals = new ArrayBlockingQueue<>(READ_AHEAD);

  Connection(Socket socket, BoltServer.Setting setting, Lobby<Connection> lobby) {
    this.socket = socket;
    this.setting = setting;
    this.lobby = lobby;
  }

  /** Returns when the connection has ended. */
  void serve(Frontend frontend) {
    try {
      socket.setTcpNoDelay(true);
      socket.setKeepAlive(true);
      socket.setSoTimeout((int) SIGN_IN_TIME.toMillis());
      Socket secured = setting.secure(socket);
      Wire wire = new Wire(secured.getInputStream(), secured.getOutputStream());
      try (Dialogue dialogue =
          new Dialogue(
              setting,
              new Routing(setting.address(), socket.getInetAddress(), setting.searches()),
              frontend,
              wire,
              wire.agreeOnVersion(),
              this::hangUp)) {
        socket.setSoTimeout(0);
        converse(wire, dialogue);
      }
    } catch (IOException | InterruptedException over) {
      LOG.debug("A Bolt connection ends: {}", over.toString());
    } catch (RuntimeException bug) {
      LOG.error("A Bolt request failed", bug);
    } finally {
      hangUp();
    }
  }

  private void converse(Wire wire, Dialogue dialogue) throws IOException, InterruptedException {
    Thread reader = Thread.startVirtualThread(() -> readAll(wire, dialogue));
    Pulse pulse = new Pulse(wire, dialogue, this::hangUp);
    Thread beating = Thread.startVirtualThread(pulse::beat);
    try {
      answerAll(wire, dialogue, pulse);
    } finally {
      beating.interrupt();
      hangUp();
      reader.interrupt();
      reader.join();
      arrivals.forEach(unanswered -> unanswered.memory().close());
    }
  }

  private void answerAll(Wire wire, Dialogue dialogue, Pulse pulse)
      throws IOException, InterruptedException {
    while (true) {
      Arrival arrival = next(wire, dialogue);
      try (Account _ = arrival.memory()) {
        BoltRequest request = arrival.request().get();
        if (request.tag() == BoltRequest.GOODBYE) {
          return;
        }
        pulse.setAnswering(true);
        dialogue.answer(request, arrival.memory());
      } catch (BoltFailure unreadable) {
        dialogue.refuse(unreadable);
      }
      pulse.setAnswering(false);
      arrival.answered().countDown();
      if (dialogue.isSignedIn()) {
        lobby.leave(this);
      }
    }
  }

  private Arrival next(Wire wire, Dialogue dialogue) throws IOException, InterruptedException {
    if (arrivals.isEmpty()) {
      wire.flush();
    }
    return dialogue.isSignedIn()
        ? arrivals.take()
        : Objects.requireNonNullElse(
            arrivals.poll(SIGN_IN_TIME.toMillis(), TimeUnit.MILLISECONDS), END);
  }

  private void readAll(Wire wire, Dialogue dialogue) {
    try {
      try {
        while (true) {
          readOne(wire, dialogue);
        }
      } catch (IOException gone) {
        LOG.debug("A Bolt client has left: {}", gone.toString());
      } catch (RuntimeException bug) {
        LOG.error("A Bolt request could not be read", bug);
      }
      dialogue.abandon();
      arrivals.put(END);
    } catch (InterruptedException nobodyAnswers) {
      Thread.currentThread().interrupt();
    }
  }

  private void readOne(Wire wire, Dialogue dialogue) throws IOException, InterruptedException {
    Account memory = setting.heap().open();
    CountDownLatch answered = new CountDownLatch(1);
    boolean maySignIn = false;
    Supplier<BoltRequest> read;
    try {
      try {
        int bytesMax = dialogue.isSignedIn() ? MESSAGE_BYTES_MAX : STRANGERS_MESSAGE_BYTES_MAX;
        BoltRequest request = wire.read(bytesMax, bytes -> pay(memory, bytes));
        if (request.tag() == BoltRequest.RESET) {
          dialogue.interrupt();
        }
        maySignIn = request.tag() == BoltRequest.HELLO || request.tag() == BoltRequest.LOGON;
        read = () -> request;
      } catch (BoltFailure refusal) {
        read =
            () -> {
              throw refusal;
            };
      }
      arrivals.put(new Arrival(read, memory, answered));
    } catch (IOException | InterruptedException | RuntimeException e) {
      memory.close();
      throw e;
    }
    if (maySignIn) {
      // The limit on the next message depends on the outcome.
      answered.await();
    }
  }

  private void pay(Account memory, long bytes) {
    try {
      if (!memory.tryTake(bytes)) {
        throw setting.heap().shortage();
      }
    } catch (Failure noRoom) {
      throw BoltFailure.of(noRoom.toProblem());
    }
  }

  /** It closes the socket under any TLS, so it never waits. Any thread may call it. */
  void hangUp() {
    try {
      socket.close();
    } catch (IOException e) {
      LOG.debug("A Bolt connection did not close: {}", e.toString());
    }
  }
}
