package dev.pulsecache.springshop;

import dev.pulsecache.postgres.Dependency;
import dev.pulsecache.spring.PulseCache;
import dev.pulsecache.spring.PulseCacheable;
import dev.pulsecache.springshop.CatalogController.Product;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.context.annotation.Profile;
import org.springframework.jdbc.core.simple.JdbcClient;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PutMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.client.RestClient;

@Profile("promotions")
@RestController
class PromotionsController {
  record Promotion(int discountCents, int discountedCents) {}

  private final JdbcClient jdbc;
  private final RestClient catalog;

  PromotionsController(
      JdbcClient jdbc,
      RestClient.Builder builder,
      @Value("${shop.catalog-url}") String catalogUrl) {
    this.jdbc = jdbc;
    this.catalog = builder.baseUrl(catalogUrl).build();
  }

  @PulseCacheable(cacheAtCallers = true)
  @GetMapping("/promotions/{id}")
  Promotion getPromotion(@PathVariable int id) {
    Product product =
        catalog.get().uri("/products/{id}", id).retrieve().requiredBody(Product.class);
    var query = jdbc.sql("SELECT cents FROM discounts WHERE id = ?").param(id).query(int.class);
    int discountCents =
        PulseCache.runQuery(Dependency.onRows("discounts", "id", id), query::single);
    return new Promotion(discountCents, product.cents() - discountCents);
  }

  @Transactional
  @PutMapping("/promotions/{id}")
  void setDiscount(@PathVariable int id, @RequestParam int cents) {
    jdbc.sql("UPDATE discounts SET cents = ? WHERE id = ?").params(cents, id).update();
  }
}
