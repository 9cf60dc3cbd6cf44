package dev.pulsecache.springshop;

import dev.pulsecache.spring.PulseCacheable;
import dev.pulsecache.springshop.CatalogController.Product;
import dev.pulsecache.springshop.PromotionsController.Promotion;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.context.annotation.Profile;
import org.springframework.http.ResponseEntity;
import org.springframework.web.bind.annotation.ExceptionHandler;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PutMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.client.HttpClientErrorException;
import org.springframework.web.client.RestClient;

@Profile("storefront")
@RestController
class StorefrontController {
  record Offer(Product product, Promotion promotion) {}

  private final RestClient catalog;
  private final RestClient promotions;

  StorefrontController(
      RestClient.Builder builder,
      @Value("${shop.catalog-url}") String catalogUrl,
      @Value("${shop.promotions-url}") String promotionsUrl) {
    this.catalog = builder.baseUrl(catalogUrl).build();
    this.promotions = builder.baseUrl(promotionsUrl).build();
  }

  @PulseCacheable
  @GetMapping("/offers/{id}")
  Offer getOffer(@PathVariable int id) {
    return new Offer(
        catalog.get().uri("/products/{id}", id).retrieve().requiredBody(Product.class),
        promotions.get().uri("/promotions/{id}", id).retrieve().requiredBody(Promotion.class));
  }

  @PutMapping("/offers/{id}/price")
  void setPrice(@PathVariable int id, @RequestParam int cents) {
    catalog.put().uri("/products/{id}?cents={cents}", id, cents).retrieve().toBodilessEntity();
  }

  @PutMapping("/offers/{id}/discount")
  void setDiscount(@PathVariable int id, @RequestParam int cents) {
    promotions.put().uri("/promotions/{id}?cents={cents}", id, cents).retrieve().toBodilessEntity();
  }

  @ExceptionHandler(HttpClientErrorException.NotFound.class)
  ResponseEntity<Void> handleUnknownProduct() {
    return ResponseEntity.notFound().build();
  }
}
