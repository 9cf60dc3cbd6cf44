package dev.pulsecache.springshop;

import dev.pulsecache.spring.PulseCacheable;
import dev.pulsecache.springshop.CatalogClient.ProductView;
import dev.pulsecache.springshop.PromotionsController.Promotion;
import feign.FeignException;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.context.annotation.Profile;
import org.springframework.http.HttpHeaders;
import org.springframework.http.ResponseEntity;
import org.springframework.web.bind.annotation.ExceptionHandler;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PutMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.client.RestClient;

/** Has no database. It calls the catalog with Feign, and promotions with a {@link RestClient}. */
@Profile("storefront")
@RestController
class StorefrontController {
  record Offer(ProductView product, Promotion promotion) {}

  private final CatalogClient catalog;
  private final RestClient promotions;

  StorefrontController(
      CatalogClient catalog,
      RestClient.Builder builder,
      @Value("${shop.promotions-url}") String promotionsUrl,
      @Value("${shop.service-token}") String token) {
    this.catalog = catalog;
    this.promotions =
        builder
            .baseUrl(promotionsUrl)
            .defaultHeader(HttpHeaders.AUTHORIZATION, "Bearer " + token)
            .build();
  }

  @PulseCacheable
  @GetMapping("/offers/{id}")
  Offer getOffer(@PathVariable int id) {
    return new Offer(
        catalog.getProduct(id),
        promotions.get().uri("/promotions/{id}", id).retrieve().requiredBody(Promotion.class));
  }

  @PutMapping("/offers/{id}/price")
  void setPrice(@PathVariable int id, @RequestParam int cents) {
    catalog.setPrice(id, cents);
  }

  @PutMapping("/offers/{id}/discount")
  void setDiscount(@PathVariable int id, @RequestParam int cents) {
    promotions.put().uri("/promotions/{id}?cents={cents}", id, cents).retrieve().toBodilessEntity();
  }

  @ExceptionHandler(FeignException.NotFound.class)
  ResponseEntity<Void> handleUnknownProduct() {
    return ResponseEntity.notFound().build();
  }
}
