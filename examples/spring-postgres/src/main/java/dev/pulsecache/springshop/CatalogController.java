package dev.pulsecache.springshop;

import dev.pulsecache.spring.PulseCacheable;
import org.springframework.context.annotation.Profile;
import org.springframework.data.domain.Page;
import org.springframework.data.domain.Pageable;
import org.springframework.data.web.SortDefault;
import org.springframework.http.ResponseEntity;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PutMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;

/** Returns entities. Their reviews are loaded while the response is rendered. */
@Profile("catalog")
@RestController
class CatalogController {
  private final ProductRepository products;

  CatalogController(ProductRepository products) {
    this.products = products;
  }

  @PulseCacheable(cacheAtCallers = true)
  @GetMapping("/products/{id}")
  ResponseEntity<Product> getProduct(@PathVariable int id) {
    return ResponseEntity.of(products.findById(id));
  }

  /** Shows what the starter costs an endpoint without the annotation. */
  @GetMapping("/uncached-products/{id}")
  ResponseEntity<Product> getUncachedProduct(@PathVariable int id) {
    return ResponseEntity.of(products.findById(id));
  }

  @PulseCacheable
  @GetMapping("/brands/{brandId}/products")
  Page<Product> listProducts(@PathVariable int brandId, @SortDefault("id") Pageable pageable) {
    return products.findByBrandId(brandId, pageable);
  }

  @Transactional
  @PutMapping("/products/{id}")
  void setPrice(@PathVariable int id, @RequestParam int cents) {
    products.findById(id).ifPresent(product -> product.cents = cents);
  }
}
