package dev.pulsecache.grpcshop;

import io.grpc.Channel;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/** An ordinary gRPC service, which does not mention Pulse Cache. */
final class OffersService extends OffersGrpc.OffersImplBase {
  private final PricingGrpc.PricingFutureStub pricing;
  private final PromotionsGrpc.PromotionsBlockingStub promotions;

  OffersService(Channel pricingChannel, Channel promotionsChannel) {
    this.pricing = PricingGrpc.newFutureStub(pricingChannel);
    this.promotions = PromotionsGrpc.newBlockingStub(promotionsChannel);
  }

  @Override
  public void getOffer(Product product, StreamObserver<Offer> observer) {
    try {
      Future<Amount> grossPrice = pricing.getGrossPrice(product);
      observer.onNext(
          Offer.newBuilder()
              .setPromotion(promotions.getPromotion(product))
              .setGrossPriceCents(grossPrice.get().getCents())
              .build());
      observer.onCompleted();
    } catch (ExecutionException | InterruptedException | RuntimeException e) {
      observer.onError(Status.fromThrowable(e).asException());
    }
  }
}
