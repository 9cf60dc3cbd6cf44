package dev.pulsecache.grpcshop;

import dev.pulsecache.grpc.PulseGrpc;
import dev.pulsecache.postgres.PostgresTracker;
import io.grpc.Channel;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;

/** Combines the catalog's price with a discount in PostgreSQL. */
final class PromotionsService extends PromotionsGrpc.PromotionsImplBase {
  private static final String SELECT = "SELECT cents FROM discount WHERE id = ?";
  private static final String RAISE =
      "INSERT INTO discount VALUES (?, 1) ON CONFLICT (id) DO UPDATE SET cents = discount.cents + 1 RETURNING cents";

  private final PulseGrpc pulse;
  private final PostgresTracker database;
  private final CatalogGrpc.CatalogBlockingStub catalog;

  PromotionsService(PulseGrpc pulse, PostgresTracker database, Channel catalogChannel) {
    this.pulse = pulse;
    this.database = database;
    this.catalog = CatalogGrpc.newBlockingStub(catalogChannel);
  }

  @Override
  public void getPromotion(Product product, StreamObserver<Promotion> observer) {
    try {
      int discountCents =
          database.runQuery(
              pulse.getReadContext(), connection -> queryCents(connection, SELECT, product));
      observer.onNext(
          Promotion.newBuilder()
              .setPriceCents(catalog.getPrice(product).getCents())
              .setDiscountCents(discountCents)
              .build());
      observer.onCompleted();
    } catch (SQLException | StatusRuntimeException e) {
      observer.onError(Status.UNAVAILABLE.withDescription(e.getMessage()).asException());
    }
  }

  @Override
  public void raiseDiscount(Product product, StreamObserver<Amount> observer) {
    try {
      int cents =
          database.runTransaction(
              pulse.createWriteContext(), connection -> queryCents(connection, RAISE, product));
      observer.onNext(Amount.newBuilder().setCents(cents).build());
      observer.onCompleted();
    } catch (SQLException e) {
      observer.onError(Status.UNKNOWN.withDescription(e.getMessage()).asException());
    }
  }

  private static int queryCents(Connection connection, String sql, Product product)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      statement.setInt(1, product.getId());
      try (ResultSet rows = statement.executeQuery()) {
        return rows.next() ? rows.getInt(1) : 0;
      }
    }
  }
}
